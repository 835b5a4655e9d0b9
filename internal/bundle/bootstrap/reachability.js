// Tells when a handler's callback and context can no longer complete its invocation.
"use strict";

const { readdirSync, readFileSync } = require("node:fs");
const { inspect, types } = require("node:util");

const { clearTimeout, gc, setTimeout } = globalThis; // the function may replace them

const FIRST_MAJOR_DELAY_MS = 100;
const BACKOFF_FACTOR = 4;

// The start of a function with at most two parameters, without defaults. The group is the second one.
const SIMPLE_SIGNATURE = /^\w+\s*=>|^(?:function\s*)?\w*\s*\(\s*(?:\w*|\{[\w\s,:]*\})\s*(?:,\s*(\w+)\s*)?\)/;

/** Reports whether the source of handler shows that it at most reads the context's data. */
function onlyReadsContext(handler) {
  const source = Function.prototype.toString.call(handler);
  const [signature, contextName] = SIMPLE_SIGNATURE.exec(source) ?? [];
  if (signature === undefined || /\b(?:arguments|eval)\b|\[native code\]/.test(source)) {
    return false;
  }
  const otherUse = new RegExp(`\\b${contextName}\\b(?!\\.(?!succeed|fail|done)\\w)`);
  return contextName === undefined || !otherUse.test(source.slice(signature.length));
}

// The ways to use succeed, fail or done. An iterator's done is excluded where it is assigned or is a condition.
const CONTEXT_METHOD_USE = new RegExp(
  [
    /\.succeed\b|["'`]succeed["'`]|\[["'`](?:done|fail)["'`]\]/,
    /\.(?:done|fail)\s*\(|\]\??\.(?:done|fail)\b/,
    /\.(?:done|fail)\b(?!\s*(?:\?[^.?]|&&|=[^=>]))(?<=\w\??\.\w{4})(?<!(?:!|(?:if|while)\s*\()[\w.]+)/,
    /[{,]\s*(?:succeed|done|fail)(?:\s*:\s*\w+)?\s*(?:,[\w\s,:]{0,200})?\}\s*(?:=[^=>]|\)\s*(?:=>|\{))/,
  ]
    .map(({ source }) => source)
    .join("|"),
  "i",
);

/** Reports whether any JavaScript file under directory may complete an invocation through its context. */
function mayUseContextMethods(directory) {
  return readdirSync(directory, { withFileTypes: true }).some((entry) => {
    const path = `${directory}/${entry.name}`;
    return entry.isDirectory()
      ? mayUseContextMethods(path)
      : entry.isFile() && /\.[cm]?[jt]s$/.test(path) && CONTEXT_METHOD_USE.test(readFileSync(path, "latin1"));
  });
}

/** Returns what can complete an invocation of handler after it has returned: "nothing", "callback" or "context". */
function findLateCompletion(handler, taskRoot) {
  if (onlyReadsContext(handler) || types.isAsyncFunction(handler)) {
    return "nothing";
  }
  return mayUseContextMethods(taskRoot) ? "context" : "callback";
}

/**
 * Calls onUnreachable once the function in weakSet has been collected, and returns a function that
 * cancels the wait. It does not keep the event loop alive.
 *
 * The first collection is a minor one, which does not read the old generation. It clears the entry
 * of a WeakSet, but not a WeakRef, and only inspect lists such entries.
 */
function waitUntilUnreachable(weakSet, onUnreachable) {
  let timer;
  const scheduleCollection = (delayMs, isMinor) => {
    timer = setTimeout(() => {
      gc(...(isMinor ? [{ type: "minor" }] : []));
      if (inspect(weakSet, { showHidden: true, depth: 0 }).includes("Function")) {
        scheduleCollection(isMinor ? FIRST_MAJOR_DELAY_MS : delayMs * BACKOFF_FACTOR, false);
      } else {
        onUnreachable();
      }
    }, delayMs).unref();
  };
  scheduleCollection(1, true);
  return () => clearTimeout(timer);
}

module.exports = { findLateCompletion, waitUntilUnreachable };
