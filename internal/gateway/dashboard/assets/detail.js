// The selected function: what it could start, what waits, why it is refused, and its failed invocations.

import { createElement, createTerms, findElement, formatCount, formatDuration, formatQuantity, formatTime, replaceChanged, setText, unknown } from "./format.js";
import { fetchText } from "./session.js";

const listedFailureCount = 10;
// A list reads every shard.
const minListIntervalMs = 3000;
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

function describeRefusals(detail, isActivityComplete) {
  const unattributedCount = detail.unattributed_refusal_count;
  const isComplete = isActivityComplete && !unattributedCount;
  const others = unattributedCount ? `; gateways refused or could not confirm ${formatQuantity(unattributedCount, "more request")}, of any function` : "";
  if (!detail.refusal_count) {
    return isComplete ? "None" : unknown + others;
  }
  return `${isComplete ? "" : "≥ "}${formatCount(detail.refusal_count)}, the last ${formatDuration(detail.last_refusal_age_ms ?? 0)} ago: ${detail.last_refusal_reason}${others}`;
}

// describeResults gives no share while a store's counts are missing, because that store may have had every failure.
function describeResults({ success_count: successCount, failure_count: failureCount }, isComplete) {
  if (isComplete) {
    return `${formatCount(failureCount)} of ${formatQuantity(successCount + failureCount, "result")} failed`;
  }
  return failureCount ? `≥ ${formatQuantity(failureCount, "result")} failed` : "results unknown";
}

function truncateText(text) {
  return text.length > maxShownCharacters ? `${text.slice(0, maxShownCharacters)}… (${formatQuantity(text.length - maxShownCharacters, "more character")})` : text;
}

function describeVersion({ version, percent, staged, aliases = [], activity }, isComplete) {
  const results = describeResults(activity, isComplete);
  return [`Version ${version.slice(0, 12)}`, [percent ? `${percent}% of the traffic` : (staged && "staged") || "no traffic", ...aliases.map((alias) => `alias ${alias}`), results].join(", ")];
}

export class FunctionDetail {
  #name = "";
  // Counts the requests, so that a late answer cannot replace a newer one.
  #requestCount = 0;
  #pendingCount = 0;
  #isListOpen = false;
  #hasRequestFailed = false;
  #listedAt = 0;
  #shownID = "";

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
    if (rows) {
      this.#refreshFailures(detail);
    }
  }

  #select(name) {
    if (name !== this.#name) {
      this.#name = name;
      this.#requestCount++;
      this.#shownID = "";
      this.#isListOpen = this.#hasRequestFailed = false;
      this.#showOutput("", "", "");
      findElement("failures").replaceChildren();
    }
  }

  // refreshFailures repeats a failed request, and lists again while the function has recent failures.
  #refreshFailures({ failure_count: failureCount }) {
    const isDue = this.#isListOpen && this.#pendingCount === 0 && Date.now() - this.#listedAt >= minListIntervalMs;
    if (isDue && (this.#hasRequestFailed || failureCount > 0)) {
      this.#loadFailures();
    }
  }

  listFailures(name) {
    this.#select(name);
    this.#isListOpen = true;
    this.#shownID = "";
    this.#loadFailures();
  }

  // loadFailures keeps the failure that the user is reading.
  async #loadFailures() {
    this.#listedAt = Date.now();
    const [text] = await this.#fetchTexts(`?failed=true&limit=${listedFailureCount}`);
    if (text === undefined) {
      return;
    }
    const { invocations } = JSON.parse(text);
    const createItem = ({ id, time, error_type: errorType }) =>
      createElement("li", "", Object.assign(createElement("button", "", `${formatTime(new Date(time))} ${errorType} ${id}`), { value: id }));
    replaceChanged(findElement("failures"), invocations.map(createItem));
    if (invocations.length === 0) {
      this.#shownID = "";
      this.#showOutput("No retained result is a failure.", "", "");
    } else if (!this.#shownID) {
      await this.#showFailure(invocations[0].id);
    }
  }

  async #showFailure(id) {
    const [error, log] = await this.#fetchTexts(`/${encodeURIComponent(id)}`, `/${encodeURIComponent(id)}/logs`);
    if (error !== undefined) {
      this.#shownID = id;
      this.#showOutput(`The result and the log of ${id}:`, truncateText(error), log || "No output.");
    }
  }

  // fetchTexts returns no texts after an error, which it shows, or if the user has moved on.
  async #fetchTexts(...suffixes) {
    const requestNumber = ++this.#requestCount;
    this.#pendingCount++;
    this.#hasRequestFailed = false;
    try {
      const texts = await Promise.all(suffixes.map((suffix) => fetchText(`functions/${this.#name}/invocations${suffix}`)));
      return requestNumber === this.#requestCount ? texts : [];
    } catch (error) {
      if (requestNumber === this.#requestCount) {
        this.#shownID = "";
        this.#hasRequestFailed = true;
        this.#showOutput(error.message, "", "");
      }
      return [];
    } finally {
      this.#pendingCount--;
    }
  }

  #showOutput(note, error, log) {
    Object.entries({ "failure-note": note, "failure-error": error, "failure-log": log }).forEach(([id, text]) => setText(findElement(id), text));
  }
}
