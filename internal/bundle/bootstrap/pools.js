// Recognizes the code that keeps entropy for later IDs, and finds a way to renew it.
//
// It matches the source around a call, not the name of a package, so it also
// works on a minified bundle. Any other drawn value may be a key that
// initialization has used, and must not change.
"use strict";

const { randomBytes, randomFillSync } = require("node:crypto");

const MIN_POOL_BYTES = 128;
const MAX_POOL_BYTES = 1 << 20;
const OBJECT_ID_PROCESS_BYTES = 5;
// MAX_PAUSE_COUNT bounds the time that the debugger spends on one call site.
const MAX_PAUSE_COUNT = 300;
const RESET_KEY = "burst.reset";

// A pool is refilled next to an assignment, not a declaration, of 0 to its offset.
const RESET_BEFORE_FILL = /(?<!\b(?:const|let|var) [^;\n]*)(?<![\w$.#])[\w$.#]+\s*=\s*0\s*[;,\n]\s*[\w$.]*(?:\(0,\s*[\w$.]+\))?$/;
const RESET_AFTER_FILL = /^[\w$]*\((?:[^()]|\([^()]*\))*\)\s*[;,\n]\s*[\w$.#]+\s*=\s*0(?![\w.])/;

// A rule gets the source before and after a call. It returns [variable, value], an assignment that makes
// the library draw again. The default value is undefined.

/** Matches `if (!pool || offset > limit) { pool = draw(); offset = 0 } ... pool[offset]`, as in uid and hexoid. */
function matchReplacedPool(before, after) {
  const [, pool, condition, body] = /!([\w$]+)\s*\|\|([^;{}!]*?)\)\s*(?:\{|&&|for\b)([^{}!]*\{?[^{}!]*)$/.exec(before) ?? [];
  const [refill, rest] = [`${body}${after.slice(0, 80)}`, after.slice(0, 400)];
  const matches = (source, pattern) => new RegExp(`(?<![\\w$.])${pattern}`).test(source);
  const quote = (name) => name.replaceAll("$", "\\$");
  const isOffset = (name) =>
    matches(refill, `${quote(name)}\\s*=\\s*0`) &&
    matches(rest, `${quote(pool)}\\s*(?:\\[|\\+\\s*[\\w$]+\\[|\\.\\w+\\((?:"\\w+",\\s*)?)${quote(name)}(?![\\w$])`);
  return pool && matches(refill, `${quote(pool)}\\s*=[^=]`) && condition.match(/[\w$]+/g)?.some(isOffset) && [pool];
}

/** hyperid takes a new prefix when its counter reaches the limit. */
function matchHyperid(before, after) {
  return /\.uuid\s*=\s*$/.test(before) && /([\w$]+)\s*===\s*([\w$]+)\s*(?:\)\s*\{|&&\s*\()\s*[\w$]+\.uuid\s*=/.exec(after)?.slice(1);
}

/** Matches the call of Date.now in uuid's v1, which keeps a random node ID. Version 11 moved it into an object. */
function matchUUIDNode(before, after) {
  const [, state] = /^now\(\)[^]{0,60}?[\w$]\(([\w$]+),\s*[\w$]+,\s*[\w$]+\)[^]{0,200}\1\.clockseq/.exec(after) ?? [];
  return state ? [`${state}.node`] : /\.node\s*\|\|\s*([\w$]+)[^]*\.clockseq[^]*\.msecs[^]{0,80}Date\.$/.exec(before)?.slice(1);
}

const buffers = [];
const knownBuffers = new WeakSet();
const resets = [];
let session;

/** Classifies the source around one call, which leads to a draw or is one of Date.now. */
function classifyCall(before, after, isDraw) {
  return {
    isRefill: RESET_AFTER_FILL.test(after) || RESET_BEFORE_FILL.test(before.slice(-120)),
    isObjectId: before.includes(".getInc()"),
    reset: isDraw ? matchReplacedPool(before, after) || matchHyperid(before, after) : matchUUIDNode(before, after),
  };
}

/**
 * Keeps bytes for renewal if one of frames, which are classified calls, uses them as a pool or as BSON's process
 * value. It reports whether they are kept.
 */
function trackBuffer(bytes, isFilledInPlace, frames) {
  const { byteLength } = bytes;
  const isPool = isFilledInPlace && byteLength >= MIN_POOL_BYTES && byteLength <= MAX_POOL_BYTES && frames[0].isRefill;
  const isProcessValue = byteLength === OBJECT_ID_PROCESS_BYTES && frames.some((frame) => frame.isObjectId);
  if ((isPool || isProcessValue) && !knownBuffers.has(bytes)) {
    knownBuffers.add(bytes);
    buffers.push(new WeakRef(bytes));
  }
  return knownBuffers.has(bytes);
}

function openDebugger() {
  const opened = new (require("node:inspector").Session)();
  opened.connect();
  opened.post("Debugger.enable");
  return opened;
}

/**
 * Compiles accessors for frame.reset in the scope of that frame, which is on the stack, and reports whether it
 * could. Only the debugger can reach that scope.
 */
function trackReset(frame) {
  frame.pauseCount = (frame.pauseCount ?? 0) + 1;
  if (frame.pauseCount > MAX_PAUSE_COUNT || !process.features.inspector) {
    return frame.isReset === true;
  }
  const [variable, value] = frame.reset;
  const key = Symbol.for(RESET_KEY);
  session ??= openDebugger();
  session.once("Debugger.paused", ({ params: { callFrames } }) => {
    const isTarget = ({ location }) => location.lineNumber === frame.line - 1 && location.columnNumber === frame.column - 1;
    session.post("Debugger.evaluateOnCallFrame", {
      callFrameId: callFrames.find(isTarget)?.callFrameId,
      expression: `void (globalThis[Symbol.for("${RESET_KEY}")] = {
        get: () => ${variable}, set: (marker$) => { ${variable} = marker$ }, run: () => { ${variable} = ${value} } })`,
    });
  });
  debugger;
  frame.isReset = key in globalThis;
  if (frame.isReset) {
    resets.push(globalThis[key]);
    delete globalThis[key];
  }
  return frame.isReset;
}

/** Returns one reset for each variable, and runs it. A marker in the variable identifies the duplicates. */
function selectResets() {
  const marker = Symbol("selected");
  const selected = resets.splice(0).filter(({ get, set, run }) => {
    try {
      if (get() === marker) {
        return false;
      }
      run();
      set(marker);
      return true;
    } catch {
      return false; // the rule matched a constant, or a name that is out of scope
    }
  });
  selected.forEach(({ run }) => run());
  return selected.map(({ run }) => run);
}

/** Sentry's default scopes hold the trace ID of every invocation that brings none. */
function listSentryRenewals() {
  const scopes = Object.values(globalThis.__SENTRY__ ?? {}).flatMap((carrier) => [carrier?.defaultCurrentScope, carrier?.defaultIsolationScope]);
  return scopes
    .map((scope) => scope?.getPropagationContext?.())
    .filter((context) => context?.traceId && !context.parentSpanId)
    .map((context) => () => Object.assign(context, { traceId: randomBytes(16).toString("hex"), sampleRand: Math.random() }));
}

/** Returns one function for each pool. A garbage collection should precede it. */
function listRenewals() {
  const liveBuffers = buffers.map((reference) => reference.deref()).filter((bytes) => bytes?.byteLength > 0);
  return [...liveBuffers.map((bytes) => () => randomFillSync(bytes)), ...selectResets(), ...listSentryRenewals()];
}

function closeDebugger() {
  session?.disconnect();
  session = undefined;
}

module.exports = { classifyCall, closeDebugger, listRenewals, MIN_POOL_BYTES, trackBuffer, trackReset };
