// Records the entropy that initialization draws.
"use strict";

const crypto = require("node:crypto");
const { readFileSync } = require("node:fs");
const { syncBuiltinESMExports } = require("node:module");
const { fileURLToPath } = require("node:url");
const { BroadcastChannel, isMainThread, receiveMessageOnPort, threadId } = require("node:worker_threads");

const { isInitializing, observer } = require("./generators.js");
const { classifyCall, closeDebugger, MIN_POOL_BYTES, trackBuffer, trackReset } = require("./pools.js");

const MAX_CALL_SITE_COUNT = 256;
const MAX_FRAME_COUNT = 32;
const CLASSIFIED_FRAME_COUNT = 4;
const SOURCE_WINDOW_LENGTH = 1500;
// A stack trace takes about 10 µs. After this many calls, a function is sampled.
const UNSAMPLED_CALL_COUNT = 5000;
const SAMPLE_INTERVAL = 1009;
// A longer draw is data, and so are the draws of a call site that add up to MIN_BULK_BYTES.
const MAX_REFUSED_POOL_BYTES = 1 << 16;
const MIN_BULK_BYTES = 1 << 20;

// For each location: the length of a pool that no copy renews, and the total length of the draws.
const callSites = new Map();
const classifiedFrames = new Map();
const sources = new Map();
const undoSteps = [];
const exitedThreadIds = new Set();
let isTracking = false;
// Workers send their pools to the main thread on this channel.
let poolChannel;

function openPoolChannel() {
  poolChannel ??= new BroadcastChannel("burst.pools");
  poolChannel.unref();
  return poolChannel;
}

/** Returns the frames of the function's own files, innermost first. */
function captureFrames() {
  const { prepareStackTrace, stackTraceLimit } = Error;
  // Reflect.set does not throw if the function has frozen Error.
  if (!Reflect.set(Error, "prepareStackTrace", (_error, frames) => frames)) {
    return [];
  }
  Reflect.set(Error, "stackTraceLimit", MAX_FRAME_COUNT);
  const { stack } = new Error();
  Reflect.set(Error, "prepareStackTrace", prepareStackTrace);
  Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
  return (Array.isArray(stack) ? stack : [])
    .map((frame) => ({ file: frame.getFileName() ?? "", line: frame.getLineNumber(), column: frame.getColumnNumber() }))
    .map((frame) => (frame.file.startsWith("file:///") ? { ...frame, file: fileURLToPath(frame.file) } : frame))
    .filter(({ file }) => file.startsWith("/") && !file.startsWith(`${__dirname}/`));
}

const formatFrame = ({ file, line, column }) => `${file.replace(`${process.env.LAMBDA_TASK_ROOT}/`, "")}:${line}:${column}`;

function getCached(cache, key, compute) {
  return cache.get(key) ?? cache.set(key, compute()).get(key);
}

function readLines(file) {
  try {
    return readFileSync(file, "utf8").split(/\r\n|[\r\n\u2028\u2029]/);
  } catch {
    return []; // a script may have any name
  }
}

function classifyFrame(frame, isDraw) {
  return getCached(classifiedFrames, `${formatFrame(frame)} ${isDraw}`, () => {
    const lines = getCached(sources, frame.file, () => readLines(frame.file));
    const [index, text] = [frame.line - 1, lines[frame.line - 1] ?? ""];
    const lineCount = SOURCE_WINDOW_LENGTH / 10;
    const before = [...lines.slice(Math.max(index - lineCount, 0), index), text.slice(0, frame.column - 1)].join("\n");
    const after = [text.slice(frame.column - 1), ...lines.slice(index + 1, index + lineCount)].join("\n");
    return { ...frame, ...classifyCall(before.slice(-SOURCE_WINDOW_LENGTH), after.slice(0, SOURCE_WINDOW_LENGTH), isDraw) };
  });
}

/** Records the current call. bytes is its result, which an asynchronous draw of byteCount bytes does not have yet. */
function recordCall({ isDraw = true, isFilledInPlace = false }, bytes, byteCount) {
  const frames = captureFrames();
  // Nothing runs in a worker at a restore, so none of its pools can be renewed.
  const classified = frames.slice(0, isMainThread ? (isDraw ? CLASSIFIED_FRAME_COUNT : 1) : 0).map((frame) => classifyFrame(frame, isDraw));
  const resettable = classified.slice(0, 2).find((frame) => frame.reset);
  const isReset = resettable !== undefined && trackReset(resettable);
  if (!isDraw || frames.length === 0) {
    return;
  }
  const isRefilled = isMainThread && ArrayBuffer.isView(bytes) && trackBuffer(bytes, isFilledInPlace, classified);
  const mayBePool = byteCount >= MIN_POOL_BYTES && byteCount <= MAX_REFUSED_POOL_BYTES;
  if (callSites.size < MAX_CALL_SITE_COUNT || mayBePool) {
    const location = [...new Set([frames[0], frames.at(-1)])].map(formatFrame).join(" from ");
    const sizes = getCached(callSites, location, () => ({ poolBytes: 0, totalBytes: 0 }));
    // A buffer that is refilled many times is still one pool.
    sizes.totalBytes += bytes !== undefined && sizes.lastBytes === bytes ? 0 : byteCount;
    sizes.lastBytes = bytes;
    sizes.poolBytes = mayBePool && !isReset && !isRefilled ? byteCount : sizes.poolBytes;
    if (!isMainThread && sizes.poolBytes > 0 && !sizes.isBulkReported) {
      sizes.isBulkReported = sizes.totalBytes >= MIN_BULK_BYTES;
      openPoolChannel().postMessage({ threadId, location, poolBytes: sizes.poolBytes, totalBytes: sizes.totalBytes });
    }
  }
}

/** Returns an observer of one function's calls. */
function createObserver(options) {
  let callCount = 0;
  return (result, firstArgument) => {
    const byteCount = options.hasBytes ? (firstArgument.byteLength ?? firstArgument) : 0;
    const mayBePool = byteCount >= MIN_POOL_BYTES;
    if (!isMainThread && !(mayBePool && isInitializing())) {
      return;
    }
    if (++callCount > UNSAMPLED_CALL_COUNT && callCount % SAMPLE_INTERVAL !== 0 && !mayBePool) {
      return;
    }
    isTracking = false; // the function's Error.prepareStackTrace or file system wrappers may draw too
    try {
      recordCall(options, result, byteCount);
    } finally {
      isTracking = true;
    }
  };
}

function observeCalls(owner, name, options = {}) {
  const original = owner[name];
  const observe = createObserver(options);
  const wrapper = function (...args) {
    const result = Reflect.apply(original, this, args);
    if (isTracking) {
      observe(result, args[0]);
    }
    return result;
  };
  owner[name] = Object.defineProperties(wrapper, { name: { value: original.name }, length: { value: original.length } });
  undoSteps.push(() => owner[name] === wrapper && Reflect.set(owner, name, original));
}

/** Installs the wrappers. It must precede the function's imports. A later call does nothing. */
function startTracking() {
  if (isTracking) {
    return;
  }
  const webCrypto = Object.getPrototypeOf(crypto.webcrypto);
  for (const name of ["generateKeyPairSync", "generateKeySync", "randomInt", "randomUUID", "randomUUIDv7"].filter((key) => key in crypto)) {
    observeCalls(crypto, name);
  }
  observeCalls(webCrypto, "randomUUID");
  observeCalls(crypto, "randomBytes", { hasBytes: true });
  observeCalls(crypto, "randomFill", { hasBytes: true });
  observeCalls(crypto, "randomFillSync", { hasBytes: true, isFilledInPlace: true });
  observeCalls(webCrypto, "getRandomValues", { hasBytes: true, isFilledInPlace: true });
  if (isMainThread) {
    observeCalls(Date, "now", { isDraw: false }); // uuid's v1 takes its node ID from a pool that is already full
  }
  const observe = createObserver({});
  observer.onDraw = () => isTracking && observe();
  observer.watchWorker = watchWorker;
  syncBuiltinESMExports();
  isTracking = true;
}

function recordWorkerPool(message) {
  if (message.isExit) {
    exitedThreadIds.add(message.threadId);
  } else {
    callSites.set(`${message.location} from worker ${message.threadId}`, message);
  }
}

/** Receives the pools of a worker and of its own workers. Those of a thread that has exited do not count. */
function watchWorker(createWorker) {
  if (isMainThread) {
    openPoolChannel().onmessage = ({ data }) => recordWorkerPool(data);
    poolChannel.unref(); // a listener references it again
  }
  const worker = createWorker();
  const exit = { threadId: worker.threadId, isExit: true };
  return worker.once("exit", () => isInitializing() && (isMainThread ? recordWorkerPool(exit) : openPoolChannel().postMessage(exit)));
}

/** Tracks the pools that a worker fills before the snapshot. */
function startWorkerTracking() {
  if (isInitializing()) {
    startTracking();
  }
}

/** Removes the wrappers, and returns the call sites that drew entropy. */
function stopTracking() {
  isTracking = false;
  undoSteps.forEach((undo) => undo());
  for (let received; poolChannel !== undefined && (received = receiveMessageOnPort(poolChannel)); ) {
    recordWorkerPool(received.message);
  }
  poolChannel?.close();
  closeDebugger();
  classifiedFrames.clear();
  sources.clear();
  const liveSites = [...callSites].filter(([, sizes]) => !exitedThreadIds.has(sizes.threadId));
  const described = liveSites.map(([location, { poolBytes, totalBytes }]) => ({
    location,
    state: poolBytes > 0 && totalBytes < MIN_BULK_BYTES ? `a pool of ${poolBytes} random bytes` : "",
  }));
  callSites.clear();
  return described;
}

module.exports = { startTracking, startWorkerTracking, stopTracking };
