// The seat-hold example in Node.js, with the same environment, events and answers.
// See ../seat-hold/app.py. It needs Node.js 20.15 or later, for zlib.crc32.
"use strict";

const { createHash, randomBytes } = require("node:crypto");
const { once } = require("node:events");
const net = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");
const { crc32 } = require("node:zlib");

const PAGE_BYTES = 4096;
// The rest of each page is a constant, so that the map compresses by about 2.5x.
const RANDOM_BYTES_PER_PAGE = 1600;
const PAGES_PER_KEY = 16n;
const WITNESS_TIMEOUT_MS = 5000;

const SEED = Number(process.env.STATE_SEED ?? 1);
const PAGE_COUNT = (Number(process.env.STATE_MB ?? 300) * 2 ** 20) / PAGE_BYTES;
const WITNESS = process.env.WITNESS_ADDRESS && new URL(`tcp://${process.env.WITNESS_ADDRESS}`);

/** Returns PAGE_COUNT aligned pages, each a function of SEED and its index. */
function buildSeatMap() {
  // Unlike a Buffer's, this memory starts at a page boundary.
  const memory = new ArrayBuffer(PAGE_COUNT * PAGE_BYTES, { maxByteLength: PAGE_COUNT * PAGE_BYTES });
  const pages = Buffer.from(memory, 0, memory.byteLength).fill(".");
  for (let pageIndex = 0; pageIndex < PAGE_COUNT; pageIndex++) {
    const stream = createHash("shake128", { outputLength: RANDOM_BYTES_PER_PAGE });
    pages.set(stream.update(BigUint64Array.of(BigInt(SEED), BigInt(pageIndex))).digest(), pageIndex * PAGE_BYTES);
  }
  return pages;
}

const seatMap = buildSeatMap();

/** Yields the indexes of the pages for key (SplitMix64), then the first scanPages indexes. */
function* selectPages(key, scanPages) {
  for (let step = 1n; step <= PAGES_PER_KEY; step++) {
    let value = BigInt.asUintN(64, (BigInt(key) * PAGES_PER_KEY + step) * 0x9e3779b97f4a7c15n);
    value = BigInt.asUintN(64, (value ^ (value >> 30n)) * 0xbf58476d1ce4e5b9n);
    value = BigInt.asUintN(64, (value ^ (value >> 27n)) * 0x94d049bb133111ebn);
    yield Number((value ^ (value >> 31n)) % BigInt(PAGE_COUNT));
  }
  for (let pageIndex = 0; pageIndex < Math.min(scanPages, PAGE_COUNT); pageIndex++) {
    yield pageIndex;
  }
}

/** Returns a 32-bit checksum of every byte of the selected pages. */
function computeChecksum(key, scanPages) {
  let checksum = 0;
  for (const pageIndex of selectPages(key, scanPages)) {
    checksum = (checksum * 31 + crc32(seatMap.subarray(pageIndex * PAGE_BYTES, (pageIndex + 1) * PAGE_BYTES))) >>> 0;
  }
  return checksum;
}

/** Sends one line to the witness and waits for its reply. An unreachable witness is not an error. */
async function notifyWitness(stage, invocationId, runId) {
  if (!WITNESS) {
    return;
  }
  const connection = net.connect(Number(WITNESS.port), WITNESS.hostname);
  connection.write(`${stage} ${invocationId} ${runId}\n`);
  await once(connection, "readable", { signal: AbortSignal.timeout(WITNESS_TIMEOUT_MS) }).catch(() => {});
  connection.destroy();
}

/** Returns the wall time, rounded up to a millisecond so that no start looks faster than it was. */
function getTimeNs() {
  return (Date.now() + 1) * 1e6;
}

exports.handler = async ({ key = 0, hold_ms: holdMs = 0, scan_pages: scanPages = 0 }, context) => {
  const enteredNs = getTimeNs();
  const runId = randomBytes(8).toString("hex");
  await notifyWitness("start", context.awsRequestId, runId);
  const checksum = computeChecksum(key, scanPages);
  if (holdMs > 0) {
    await sleep(holdMs);
  }
  await notifyWitness("end", context.awsRequestId, runId);
  return {
    invocation_id: context.awsRequestId,
    run_id: runId,
    seed: SEED,
    key,
    checksum,
    entered_ns: enteredNs,
    returned_ns: getTimeNs(),
  };
};
