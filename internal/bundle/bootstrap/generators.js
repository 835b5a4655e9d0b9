// Replaces the default random generators of one thread with ones that can be reseeded.
// It must be loaded before the function, which may keep references to them.
"use strict";

const crypto = require("node:crypto");
const { readlinkSync } = require("node:fs");
const { syncBuiltinESMExports } = require("node:module");
const vm = require("node:vm");
const workerThreads = require("node:worker_threads");

// Node.js draws this many values for crypto.randomInt and crypto.randomUUID at a time.
const RANDOM_INT_CACHE_SIZE = 1024;
const UUID_CACHE_SIZE = 128;
const UNCACHED = { disableEntropyCache: true };
const RESTORE_COUNT_KEY = "burst.restoreCount";

const { randomFillSync, randomInt, randomUUID, randomUUIDv7 } = crypto;
const { now } = Date;
// All threads share the count. Each generator compares it with the count at its last seeding.
// The count is odd from just before the snapshot until a copy has reseeded. Any draw may then be the first one
// of a copy, whose overdue timers fire at once.
// The second element is 1 once initialization has ended, and the third is the process ID at the snapshot.
const restoreCount = workerThreads.getEnvironmentData(RESTORE_COUNT_KEY) ?? new Int32Array(new SharedArrayBuffer(12));
const state = new Int32Array(4);
let stateRestoreCount = -1;
let lastCheckMs = 0;
let hasNewProcessId = false;

/** onDraw, if set, is called for each number from Math.random. watchWorker, if set, must call its argument and return the Worker. */
const observer = { onDraw: undefined, watchWorker: undefined };

/** Reports whether this is a copy of the process that called beginPendingRestore. A restore takes over a millisecond. */
function isInCopy() {
  if (!hasNewProcessId && lastCheckMs !== now()) {
    lastCheckMs = now();
    hasNewProcessId = Number(readlinkSync("/proc/self")) !== restoreCount[2];
  }
  return hasNewProcessId;
}

/** Returns a number that changes when seeds expire. The first thread that draws in a copy reseeds OpenSSL. */
function getSeedEpoch() {
  if ((restoreCount[0] & 1) === 1 && isInCopy()) {
    try {
      require("./reseed_openssl.node")();
    } catch {
      // In a worker with --no-addons, OpenSSL reseeds itself at the new process ID.
    }
    endPendingRestore();
  }
  return restoreCount[0] >> 1;
}

/** Makes a function that draws from OpenSSL reseed it first in a new copy. */
function reseedBeforeCalls(owner, name) {
  owner[name] = new Proxy(owner[name], {
    apply(original, receiver, args) {
      getSeedEpoch();
      return Reflect.apply(original, receiver, args);
    },
  });
}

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

// V8's own generator cannot be reseeded, so this one replaces it.
Math.random = function random() {
  if (stateRestoreCount !== getSeedEpoch()) {
    stateRestoreCount = getSeedEpoch();
    randomFillSync(state);
  }
  observer.onDraw?.();
  return ((generateInt32() >>> 5) * 2 ** 26 + (generateInt32() >>> 6)) / 2 ** 53;
};

// V8 seeds a context's generator from the isolate's, so even a context that a copy creates would repeat.
const { random } = Math;
const { createContext, Script } = vm;
const { runInContext } = Script.prototype;
const preparedContexts = new WeakSet();
const INSTALL_RANDOM = "(draw) => { Math.random = function random() { return draw(); }; }";

/** Leaves a context whose object supplies its own Math unchanged. */
function prepareContext(context) {
  if (vm.isContext(context) && !preparedContexts.has(context)) {
    preparedContexts.add(context);
    if (context.Math === undefined) {
      runInContext.call(new Script(INSTALL_RANDOM), context)(random);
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
    if (cacheRestoreCount !== getSeedEpoch()) {
      cacheRestoreCount = getSeedEpoch();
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

const isInitializing = () => restoreCount[1] === 0;

// OpenSSL notices a new process ID by itself, but two copies may get the same one.
if (!workerThreads.isMainThread && isInitializing()) {
  ["randomBytes", "randomFill", "randomFillSync", "randomUUID"].forEach((name) => reseedBeforeCalls(crypto, name));
  ["getRandomValues", "randomUUID"].forEach((name) => reseedBeforeCalls(Object.getPrototypeOf(crypto.webcrypto), name));
}

// A worker that starts before the snapshot loads this file too.
workerThreads.setEnvironmentData(RESTORE_COUNT_KEY, restoreCount);
workerThreads.Worker = new Proxy(workerThreads.Worker, {
  construct(Worker, [path, options], newTarget) {
    if (!isInitializing()) {
      return Reflect.construct(Worker, [path, options], newTarget);
    }
    const execArgv = ["--require", `${__dirname}/preload.js`, ...(options?.execArgv ?? [])];
    const createWorker = () => Reflect.construct(Worker, [path, { ...options, execArgv }], newTarget);
    return observer.watchWorker?.(createWorker) ?? createWorker();
  },
});
syncBuiltinESMExports();

/** Makes the generators of every thread look for a restore at each use, until endPendingRestore. */
function beginPendingRestore() {
  restoreCount[2] = Number(readlinkSync("/proc/self"));
  restoreCount[0] |= 1;
}

/** Makes the generators of every thread draw a new seed at their next use. OpenSSL must have been reseeded. */
function endPendingRestore() {
  restoreCount[0] = (restoreCount[0] | 1) + 1;
}

function endInitialization() {
  restoreCount[1] = 1;
  observer.onDraw = undefined;
}

module.exports = { beginPendingRestore, endInitialization, endPendingRestore, isInCopy, isInitializing, observer };
