// The records, events and answers that all shapes share. See ../shape.go.
"use strict";

const { createHash } = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");
const { crc32 } = require("node:zlib");

const SEED = Number(process.env.STATE_SEED);
const RECORD_COUNT = Number(process.env.RECORD_COUNT);
const TERM_COUNT = Math.max(1, Math.floor(RECORD_COUNT / 2000));

const hashText = (text) => createHash("sha256").update(text).digest("hex");
const computeDigest = (index, number = 0) => hashText(`${SEED}:${index}:${number}`);
const computeCents = (index) => 1000 + (index % 9000);
const selectIndex = (key, step) => parseInt(hashText(`${key}:${step}`).slice(0, 12), 16) % RECORD_COUNT;

/** Returns the indexes of the 1,000 to 10,000 records that a search term matches. See ../search.go. */
function listMatches(term) {
  const firstIndex = selectIndex(term, 0);
  const length = 1000 + (selectIndex(term, 1) % 9001);
  return Array.from({ length }, (_, step) => (firstIndex + step * (1000003 + 7919 * step)) % RECORD_COUNT);
}

/** Returns the wall time, rounded up to a millisecond so that no start looks faster than it was. */
const getTimeNs = () => (Date.now() + 1) * 1e6;

/** Returns once the process has used durationMs more of CPU time. */
function useCpu(durationMs) {
  const before = process.cpuUsage();
  let used = { user: 0, system: 0 };
  while (used.user + used.system < durationMs * 1000) {
    used = process.cpuUsage(before);
  }
}

/** Returns a handler that answers with the checksum of the lines for the event's key. */
function createHandler(readLines) {
  let reportedFaultCount = 0;
  return async ({ key, hold_ms: holdMs, spin_ms: spinMs }, context) => {
    const enteredNs = getTimeNs();
    const startedAt = process.hrtime.bigint();
    const checksum = crc32(readLines(key).join(""));
    const workNs = Number(process.hrtime.bigint() - startedAt);
    const faultCount = process.resourceUsage().majorPageFault - reportedFaultCount;
    reportedFaultCount += faultCount;
    if (spinMs) {
      useCpu(spinMs);
    }
    await sleep(holdMs);
    return {
      invocation_id: context.awsRequestId,
      seed: SEED,
      key,
      checksum,
      entered_ns: enteredNs,
      returned_ns: getTimeNs(),
      work_ns: workNs,
      major_faults: faultCount,
    };
  };
}

module.exports = { RECORD_COUNT, TERM_COUNT, computeCents, computeDigest, createHandler, listMatches, selectIndex };
