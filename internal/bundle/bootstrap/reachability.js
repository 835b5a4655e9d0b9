// Tells when nothing refers to a function any longer, so that it can never be called.
"use strict";

const { inspect } = require("node:util");

const { clearTimeout, gc, setTimeout } = globalThis; // the function may replace them

const FIRST_MAJOR_DELAY_MS = 100;
const BACKOFF_FACTOR = 4;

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

module.exports = { waitUntilUnreachable };
