// The selected function: what it could start, what waits, why it is refused, and its failed invocations.

import { createElement, createTerms, findElement, formatCount, formatDuration, formatQuantity, formatTime, replaceChanged, setText, unknown } from "./format.js";
import { fetchText } from "./session.js";

const listedFailureCount = 10;
const maxShownCharacters = 8000;

function describeCapacity({ capacity, host_count: hostCount }) {
  return {
    "Usable slots": capacity ? formatCount(capacity.usable_slot_count) : unknown,
    Prewarmed: capacity ? formatCount(capacity.prewarmed_count) : unknown,
    "Ready to start": capacity ? `${formatCount(capacity.ready_sandbox_count)}, on ${formatCount(capacity.ready_host_count)} of ${formatQuantity(hostCount, "host")}` : unknown,
  };
}

function describeQueue({ queued_count: count, queue_age_ms: ageMs }, { unavailable_shard_count: unavailableCount }) {
  if (!count) {
    return unavailableCount ? unknown : "Empty";
  }
  return `${unavailableCount ? "≥ " : ""}${formatCount(count)}, ${ageMs ? `the oldest due ${formatDuration(ageMs)} ago` : "none due"}`;
}

function describeRefusals(detail, isComplete) {
  if (!detail.refusal_count) {
    return isComplete ? "None" : unknown;
  }
  return `${isComplete ? "" : "≥ "}${formatCount(detail.refusal_count)}, the last ${formatDuration(detail.last_refusal_age_ms ?? 0)} ago: ${detail.last_refusal_reason}`;
}

function describeVersion({ version, percent, staged, aliases = [], activity }, isComplete) {
  const resultCount = activity.success_count + activity.failure_count;
  const results = resultCount || isComplete ? `${formatCount(activity.failure_count)} of ${formatQuantity(resultCount, "result")} failed` : "results unknown";
  return [`Version ${version.slice(0, 12)}`, [percent ? `${percent}% of the traffic` : (staged && "staged") || "no traffic", ...aliases.map((alias) => `alias ${alias}`), results].join(", ")];
}

export class FunctionDetail {
  #name = "";
  // Counts the requests, so that a late answer cannot replace a newer one.
  #requestCount = 0;

  constructor(onRequestFailures) {
    findElement("list-failures").addEventListener("click", () => onRequestFailures(this.#name));
    findElement("failures").addEventListener("click", ({ target }) => target.value && this.#showFailure(target.value));
  }

  // draw shows nothing of an overview that was requested for another function than name.
  draw({ detail, version, status, is_activity_complete: isComplete }, name) {
    this.#select(name);
    findElement("detail").hidden = !name;
    setText(findElement("detail-name"), name);
    const rows = detail?.function === name && {
      ...(detail.versions?.[0]?.paused && { State: "Paused" }),
      ...describeCapacity(detail),
      "Max concurrency": version?.config.max_concurrency ? formatCount(version.config.max_concurrency) : "None",
      Queue: describeQueue(detail, status),
      "Refusals, last minute": describeRefusals(detail, isComplete),
      ...Object.fromEntries((detail.versions ?? []).map((routed) => describeVersion(routed, isComplete))),
    };
    replaceChanged(findElement("detail-values"), createTerms(rows || { "Usable slots": unknown, Queue: unknown }));
  }

  #select(name) {
    if (name !== this.#name) {
      this.#name = name;
      this.#requestCount++;
      this.#showOutput("", "", "");
      findElement("failures").replaceChildren();
    }
  }

  async listFailures(name) {
    this.#select(name);
    const [text] = await this.#fetchTexts(`?failed=true&limit=${listedFailureCount}`);
    if (text !== undefined) {
      const { invocations } = JSON.parse(text);
      const createItem = ({ id, time, error_type: errorType }) =>
        createElement("li", "", Object.assign(createElement("button", "", `${formatTime(new Date(time))} ${errorType} ${id}`), { value: id }));
      findElement("failures").replaceChildren(...invocations.map(createItem));
      this.#showOutput(invocations.length ? "" : "No retained result is a failure.", "", "");
      if (invocations.length) {
        await this.#showFailure(invocations[0].id);
      }
    }
  }

  async #showFailure(id) {
    const [error, log] = await this.#fetchTexts(`/${encodeURIComponent(id)}`, `/${encodeURIComponent(id)}/logs`);
    if (error !== undefined) {
      this.#showOutput(`The result and the log of ${id}:`, error.slice(0, maxShownCharacters), log || "No output.");
    }
  }

  // fetchTexts returns no texts after an error, which it shows, or if the user has moved on.
  async #fetchTexts(...suffixes) {
    const requestNumber = ++this.#requestCount;
    try {
      const texts = await Promise.all(suffixes.map((suffix) => fetchText(`functions/${this.#name}/invocations${suffix}`)));
      return requestNumber === this.#requestCount ? texts : [];
    } catch (error) {
      if (requestNumber === this.#requestCount) {
        this.#showOutput(error.message, "", "");
      }
      return [];
    }
  }

  #showOutput(note, error, log) {
    Object.entries({ "failure-note": note, "failure-error": error, "failure-log": log }).forEach(([id, text]) => setText(findElement(id), text));
  }
}
