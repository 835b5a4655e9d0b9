// One row for each function. A row belongs to its function for as long as it is shown, and rows keep
// their order while the user points at them or moves through them, so a click reaches the intended one.

import { absent, createElement, findElement, formatCount, formatDuration, formatEstimate, formatQuantity, formatShare, setText, unknown } from "./format.js";

const valueCount = 5;
const newDeployMs = 5 * 60 * 1000;

function createRow(name) {
  const button = Object.assign(createElement("button", "", name), { value: name });
  const values = Array.from({ length: valueCount }, () => createElement("td", ""));
  return createElement("tr", "", createElement("td", "", button, createElement("small", "")), ...values);
}

// formatValues shows a zero as unknown if a store or a shard did not report.
function formatValues(load, { status, is_activity_complete: isActivityComplete }) {
  const resultCount = load.success_count + load.failure_count;
  const formatBound = (value, isComplete) => (isComplete ? formatCount(value) : (value && `≥ ${formatCount(value)}`) || "?");
  const missing = isActivityComplete ? absent : "?";
  return [
    formatBound(load.results_per_second, isActivityComplete),
    resultCount ? formatShare(load.failure_count, resultCount) : missing,
    ...[load.duration_p50_ms, load.duration_p99_ms].map((duration) => (duration === undefined ? missing : formatEstimate(duration))),
    formatBound(load.unfinished_count, status.unavailable_shard_count === 0),
  ];
}

function formatCaption(load) {
  const refusal = load.refusal_count && `refused ${formatDuration(load.last_refusal_age_ms ?? 0)} ago: ${load.last_refusal_reason}`;
  const notes = [load.last_error_type, refusal, load.queued_count && `${formatCount(load.queued_count)} queued`];
  return notes.filter(Boolean).join("; ") || (Date.now() - Date.parse(load.deployed_at) < newDeployMs ? "just deployed" : "");
}

function describeList(overview, search) {
  const notes = [];
  if (!overview.is_catalog_available) {
    notes.push(`${unknown}: which functions are deployed. The catalog does not answer.`);
  } else if (overview.function_count === 0) {
    notes.push(search ? "No function's name contains that text." : "No function is deployed.");
  }
  if (overview.function_count > overview.functions.length) {
    notes.push(`${formatCount(overview.functions.length)} of ${formatQuantity(overview.function_count, "function")}; search for others.`);
  }
  if (!overview.is_activity_complete) {
    notes.push("Not every store reported the whole minute.");
  }
  return notes.join(" ");
}

export class FunctionTable {
  #body = findElement("functions");
  // Rows by function name, in the order shown.
  #rows = new Map();
  #search = "";
  #isPointedAt = false;

  constructor(onSelect) {
    this.#body.addEventListener("click", (event) => {
      const row = event.target.closest("tr");
      onSelect(row.querySelector("button").value, row.dataset.hasFailures === "true");
    });
    this.#body.addEventListener("pointerenter", () => (this.#isPointedAt = true));
    this.#body.addEventListener("pointerleave", () => (this.#isPointedAt = false));
  }

  draw(overview, search) {
    const loads = new Map(overview.functions.map((load) => [load.function, load]));
    const keepsOrder = search === this.#search && (this.#isPointedAt || this.#body.querySelector(":focus-visible"));
    this.#search = search;
    this.#arrangeRows([...new Set([...(keepsOrder ? this.#rows.keys() : []), ...loads.keys()])]);
    for (const [name, row] of this.#rows) {
      const load = loads.get(name);
      const values = load ? formatValues(load, overview) : Array(valueCount).fill("?");
      values.forEach((value, index) => setText(row.cells[index + 1], value));
      row.dataset.hasFailures = load?.failure_count > 0;
      row.cells[2].className = load?.state ?? "";
      const caption = row.querySelector("small");
      caption.title = load ? formatCaption(load) : "";
      setText(caption, caption.title);
    }
    setText(findElement("functions-note"), describeList(overview, search));
  }

  markSelected(selectedName) {
    this.#rows.forEach((row, name) => (row.querySelector("button").ariaPressed = name === selectedName));
  }

  // arrangeRows moves no row that is already at its index, because moving takes the focus.
  #arrangeRows(names) {
    const rows = new Map(names.map((name) => [name, this.#rows.get(name) ?? createRow(name)]));
    this.#rows.forEach((row, name) => rows.has(name) || row.remove());
    [...rows.values()].forEach((row, index) => {
      if (this.#body.rows[index] !== row) {
        this.#body.insertBefore(row, this.#body.rows[index] ?? null);
      }
    });
    this.#rows = rows;
  }
}
