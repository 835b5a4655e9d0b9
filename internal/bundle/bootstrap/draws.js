// Observes the entropy that initialization draws.
"use strict";

const crypto = require("node:crypto");
const { syncBuiltinESMExports } = require("node:module");
const { isMainThread } = require("node:worker_threads");

const { classifyDraws, MODE, openWorkerChannel, reachBarrier, sendMark } = require("./barriers.js");
const { addSource, captureFrames, describeCallSite, getCalleeName, isFunctionFrame, matchesSite } = require("./frames.js");
const { isInitializing, observer, waitUntilRestored } = require("./generators.js");
const { observeCalls, removePatches, runObserver, undoSteps } = require("./patches.js");
const { classifyCall, MIN_POOL_BYTES, trackBuffer, trackReset } = require("./pools.js");
const { DRAW_HELPERS, DRAWING_NAME, HARMLESS_DRAWS, PER_REQUEST_DRAWS, PRIVATE_POOLS } = require("./sites.js");

const CLASSIFIED_FRAME_COUNT = 4;
// A stack trace takes about 20 µs. A function with more calls is itself a barrier.
const MAX_DRAW_COUNT = 200_000;
const MAX_CLOCK_READ_COUNT = 5000;
const UID_POOL_LENGTH = 512;
const HARMLESS_SITES = MODE === "full" ? [...HARMLESS_DRAWS, ...PER_REQUEST_DRAWS] : HARMLESS_DRAWS;
const HARMLESS_CALLS = HARMLESS_SITES.filter((site) => site instanceof RegExp);

let isObservingUID = false;

/** A listed package may also call a function that it was given, as NestJS does with `useFactory: randomUUID`. */
function isHarmlessCaller(frame) {
  return matchesSite(frame, DRAWING_NAME.test(getCalleeName(frame)) ? HARMLESS_SITES : HARMLESS_CALLS);
}

/** bytes is the buffer that the draw fills, or its length. */
function announceDraw(bytes) {
  const frames = captureFrames().filter(isFunctionFrame);
  const caller = frames.find((frame) => !matchesSite(frame, DRAW_HELPERS));
  // The function's own calls could take values from a pool unobserved, except from that of uuid, which slices it.
  const isPool = (bytes?.byteLength ?? bytes) >= MIN_POOL_BYTES;
  if (isPool && MODE === "full" && frames.length > 0 && matchesSite(frames[0], PRIVATE_POOLS)) {
    return;
  }
  const isSlicedPool = isPool && ArrayBuffer.isView(bytes) && frames.length > 0 && matchesSite(frames[0], ["uuid/"]);
  if (isSlicedPool && !Object.hasOwn(bytes, "slice")) {
    observeCalls(bytes, "slice", createDrawObserver("uuid"));
  }
  if (!isObservingUID && frames.length > 0 && matchesSite(frames[0], ["uid/"])) {
    isObservingUID = true; // its pool is a string
    observeCalls(String.prototype, "substring", (text) => text?.length === UID_POOL_LENGTH && /^[\da-f]+$/.test(text) && isInitializing() && announceDraw(0));
  }
  if ((isPool && !isSlicedPool) || caller === undefined || !isHarmlessCaller(caller)) {
    reachBarrier("draw", describeCallSite(frames), "a random value");
  }
}

/** Returns the observer that precedes each call of the function name. */
function createDrawObserver(name, hasBytes) {
  let callCount = 0;
  return (_receiver, args) => {
    if (isInitializing() && ++callCount <= MAX_DRAW_COUNT) {
      announceDraw(hasBytes ? args[0] : 0);
    } else if (callCount === MAX_DRAW_COUNT + 1) {
      reachBarrier("draw", name, `over ${MAX_DRAW_COUNT} draws, after which their call sites are not observed`);
    }
    if (!isMainThread && !isInitializing()) {
      waitUntilRestored(); // the report may lack this draw
      removePatches();
    }
  };
}

/** Finds a way to renew the pool that the current call belongs to, in case the deployer accepts that draw. */
function trackPool(bytes, { isDraw = true, isFilledInPlace = false }) {
  const frames = captureFrames().filter(isFunctionFrame).slice(0, isDraw ? CLASSIFIED_FRAME_COUNT : 1).map(addSource);
  const classified = frames.map((frame) => (frame[isDraw ? "asDraw" : "asClockRead"] ??= { ...frame, ...classifyCall(frame.before, frame.after, isDraw) }));
  const resettable = classified.slice(0, 2).find((frame) => frame.reset);
  if (resettable !== undefined) {
    trackReset(resettable);
  }
  if (ArrayBuffer.isView(bytes) && frames.length > 0) {
    trackBuffer(bytes, isFilledInPlace, classified);
  }
}

/** Nothing runs in a worker at a restore, so none of its pools can be renewed. */
function createPoolObserver(maxCallCount, options) {
  let callCount = 0;
  return (result) => isMainThread && ++callCount <= maxCallCount && trackPool(result, options);
}

/** Makes a call that has been announced. If it is asynchronous, it draws on the thread pool until its callback or its promise. */
function applyClassified(draw, receiver, args) {
  if (!isInitializing()) {
    return Reflect.apply(draw, receiver, args);
  }
  const callback = args.at(-1);
  const isAsynchronous = typeof callback === "function" || receiver === crypto.webcrypto.subtle;
  let isPending = isAsynchronous;
  const endJob = () => {
    void (isPending && sendMark("end-classified-job"));
    isPending = false;
  };
  if (typeof callback === "function") {
    args[args.length - 1] = function (...results) {
      endJob();
      return Reflect.apply(callback, this, results);
    };
  }
  void (isAsynchronous && sendMark("begin-classified-job"));
  try {
    const result = classifyDraws(() => Reflect.apply(draw, receiver, args));
    return result instanceof Promise ? result.finally(endJob) : result;
  } catch (error) {
    endJob();
    throw error;
  }
}

function observeDraws(owner, names, options = {}) {
  for (const name of names.filter((key) => key in owner)) {
    observeCalls(owner, name, createDrawObserver(name, options.hasBytes), createPoolObserver(MAX_DRAW_COUNT, options), applyClassified);
  }
}

/** Installs the wrappers of this thread. It must precede the function's imports. */
function trackDraws() {
  const webCrypto = Object.getPrototypeOf(crypto.webcrypto);
  observeDraws(crypto, ["generateKey", "generateKeyPair", "generatePrime"].flatMap((name) => [name, `${name}Sync`]));
  observeDraws(crypto, ["randomInt", "randomUUID", "randomUUIDv7"]);
  observeDraws(crypto, ["randomBytes", "randomFill", "pseudoRandomBytes"], { hasBytes: true });
  observeDraws(crypto, ["randomFillSync"], { hasBytes: true, isFilledInPlace: true });
  [crypto.DiffieHellman, crypto.DiffieHellmanGroup, crypto.ECDH].forEach(({ prototype }) => observeDraws(prototype, ["generateKeys"]));
  observeDraws(webCrypto, ["randomUUID"]);
  observeDraws(webCrypto, ["getRandomValues"], { hasBytes: true, isFilledInPlace: true });
  observeDraws(Object.getPrototypeOf(crypto.webcrypto.subtle), ["generateKey"]);
  // uuid's v1 takes its node ID from a pool that is already full.
  observeCalls(Date, "now", undefined, createPoolObserver(MAX_CLOCK_READ_COUNT, { isDraw: false }));
  const [observeDraw, observePool] = [createDrawObserver("Math.random"), createPoolObserver(MAX_DRAW_COUNT, {})];
  observer.onDraw = () => {
    runObserver(observeDraw);
    runObserver(observePool);
  };
  observer.onWorker = openWorkerChannel;
  undoSteps.push(() => (observer.onDraw = observer.onWorker = undefined));
  syncBuiltinESMExports();
  sendMark("begin-draw-observation");
}

module.exports = { trackDraws };
