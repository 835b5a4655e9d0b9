// Replaces the default random generators of one thread with ones that can be reseeded.
// It must be loaded before the function, which may keep references to them.
"use strict";

const crypto = require("node:crypto");
const { syncBuiltinESMExports } = require("node:module");
const vm = require("node:vm");
const workerThreads = require("node:worker_threads");

const { classifyDraws } = require("./barriers.js");
const { continueUsage, hasShiftedOrigin } = require("./clocks.js");

// Node.js draws this many values for crypto.randomInt and crypto.randomUUID at a time.
const RANDOM_INT_CACHE_SIZE = 1024;
const UUID_CACHE_SIZE = 128;
const UNCACHED = { disableEntropyCache: true };
const RESTORE_COUNT_KEY = "burst.restoreCount";
const PRELOAD_PATH = `${__dirname}/preload.js`;
// The options of V8 that the platform gives the process. They apply to every thread, and a worker refuses them.
const PLATFORM_OPTION = /^--(?:v8-pool-size|no-flush-bytecode|no-memory-reducer|no-lazy|expose-gc|max-(?:semi|old)-space-size)\b/;

const hasPreloaded = PRELOAD_PATH in require.cache; // a wrapper may have removed it from NODE_OPTIONS

const { randomFillSync, randomInt, randomUUID, randomUUIDv7 } = crypto;
// All threads share the count. Each generator compares it with the count at its last seeding.
// The second element is the phase.
const [PHASE_INITIALIZING, PHASE_REPORTED, PHASE_RESTORED] = [0, 1, 2];
const restoreCount = workerThreads.getEnvironmentData(RESTORE_COUNT_KEY) ?? new Int32Array(new SharedArrayBuffer(8));
const state = new Int32Array(4);
let stateRestoreCount = -1;

/** onDraw, if set, is called before each number from Math.random. onWorker is called before a worker starts. */
const observer = { onDraw: undefined, onWorker: undefined };

/** Returns the next output of xoshiro128**. */
function generateInt32() {
  const scaled = Math.imul(state[1], 5);
  const output = Math.imul((scaled << 7) | (scaled >>> 25), 9);
  const shifted = state[1] << 9;
  state[2] ^= state[0];
  state[3] ^= state[1];
  state[1] ^= state[2];
  state[0] ^= state[3];
  state[2] ^= shifted;
  state[3] = (state[3] << 11) | (state[3] >>> 21);
  return output;
}

const seedState = () => randomFillSync(state);

// V8's own generator cannot be reseeded, so this one replaces it.
Math.random = function random() {
  observer.onDraw?.();
  if (stateRestoreCount !== restoreCount[0]) {
    stateRestoreCount = restoreCount[0];
    void (isInitializing() ? classifyDraws(seedState) : seedState());
  }
  return ((generateInt32() >>> 5) * 2 ** 26 + (generateInt32() >>> 6)) / 2 ** 53;
};

// V8 seeds a context's generator from the isolate's, so even a context that a copy creates would repeat.
const { random } = Math;
const { createContext, Script } = vm;
const { runInContext } = Script.prototype;
const preparedContexts = new WeakSet();
const READ_CONTEXT = "({ math: Math, createRandom: (draw) => function random() { return draw(); } })";

/** Leaves a context whose object supplies a Math of another realm unchanged. */
function prepareContext(context) {
  if (vm.isContext(context) && !preparedContexts.has(context)) {
    try {
      const parts = runInContext.call(new Script(READ_CONTEXT), context);
      if (Object.getPrototypeOf(parts.math) === Object.getPrototypeOf(parts)) {
        parts.math.random = parts.createRandom(random);
      }
      preparedContexts.add(context);
    } catch {
      // The object hides Math or refuses to read it, as it would for the function's code.
    }
  }
  return context;
}

vm.createContext = (...args) => prepareContext(createContext(...args));
// vm.runInNewContext creates its context without the export, and then calls this method.
Script.prototype.runInContext = function (context, options) {
  return runInContext.call(this, prepareContext(context), options);
};

crypto.randomUUID = () => randomUUID(UNCACHED);
Object.getPrototypeOf(crypto.webcrypto).randomUUID = crypto.randomUUID;
if (randomUUIDv7 !== undefined) {
  crypto.randomUUIDv7 = (options) => randomUUIDv7({ ...options, ...UNCACHED });
}

/** Wraps draw, which takes values from a cache of Node.js. Its first call in a copy replaces them, by cacheSize calls of discardValue. */
function renewCacheBeforeCalls(draw, cacheSize, discardValue) {
  let cacheRestoreCount = 0;
  return (...args) => {
    if (cacheRestoreCount !== restoreCount[0]) {
      cacheRestoreCount = restoreCount[0];
      for (let index = 0; index < cacheSize; index++) {
        discardValue();
      }
    }
    return draw(...args);
  };
}

crypto.randomInt = renewCacheBeforeCalls(randomInt, RANDOM_INT_CACHE_SIZE, () => randomInt(2));
// No other module of Node.js calls its internal, cached randomUUID.
URL.createObjectURL = renewCacheBeforeCalls(URL.createObjectURL, UUID_CACHE_SIZE, () => randomUUID());

const isInitializing = () => Atomics.load(restoreCount, 1) === PHASE_INITIALIZING;

/** Returns options with which a worker runs the preload first. Without execArgv, it inherits the options of its parent. */
function addPreload(options) {
  const hasOwnEnvironment = typeof options?.env === "object" && options.env !== null;
  if (!options?.execArgv && hasOwnEnvironment) { // Its NODE_OPTIONS replaces the parent's.
    const nodeOptions = String(options.env.NODE_OPTIONS ?? "");
    return nodeOptions.includes(PRELOAD_PATH) ? options : { ...options, env: { ...options.env, NODE_OPTIONS: `--require ${PRELOAD_PATH} ${nodeOptions}`.trim() } };
  }
  return !options?.execArgv && hasPreloaded ? options : { ...options, execArgv: ["--require", PRELOAD_PATH, ...(options?.execArgv ?? [])] };
}

// A worker that starts before the snapshot, or in an early copy, loads this file too.
workerThreads.setEnvironmentData(RESTORE_COUNT_KEY, restoreCount);
workerThreads.Worker = new Proxy(workerThreads.Worker, {
  construct(Worker, [path, options], newTarget) {
    observer.onWorker?.();
    if (Array.isArray(options?.execArgv)) { // It may derive from process.execArgv.
      options = { ...options, execArgv: options.execArgv.filter((option) => !PLATFORM_OPTION.test(option)) };
    }
    return Reflect.construct(Worker, [path, isInitializing() || hasShiftedOrigin() ? addPreload(options) : options], newTarget);
  },
});
continueUsage(waitUntilRestored);
syncBuiltinESMExports();

/** Makes the generators of every thread draw a new seed at their next use. OpenSSL must have been reseeded. */
function expireSeeds() {
  restoreCount[0]++;
  Atomics.compareExchange(restoreCount, 1, PHASE_REPORTED, PHASE_RESTORED);
  Atomics.notify(restoreCount, 1);
}

function endInitialization() {
  Atomics.store(restoreCount, 1, PHASE_REPORTED);
}

/** Blocks a worker from the end of initialization until the main thread of a copy has reseeded. */
function waitUntilRestored() {
  Atomics.wait(restoreCount, 1, PHASE_REPORTED);
}

module.exports = { endInitialization, expireSeeds, isInitializing, observer, waitUntilRestored };
