// Waits for the I/O that initialization has started without awaiting it, as in `const ready = fetch(url)`.
// The snapshot closes connections, so every copy would otherwise fail that request or send it again.
//
// An empty event loop is no criterion, since pools, servers and interval timers keep it alive.
"use strict";

const { subscribe, unsubscribe } = require("node:diagnostics_channel");
const { readdirSync, readFileSync } = require("node:fs");
const { Socket } = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");

const { createPlatformError } = require("./errors.js");

// The function may replace these.
const { setImmediate } = globalThis;
const { pid, uptime } = process;

const POLL_INTERVAL_MS = 2;
// One poll counts for at most this long, so that a pause of the host expires no timeout.
const MAX_POLL_MS = 25;
// A reply may arrive in parts, so the connections must have been without traffic for this long.
const QUIET_PERIOD_MS = 100;
// This bounds the wait for traffic, a server's greeting and other threads, none of which need ever end or arrive.
const ACTIVITY_TIMEOUT_MS = 2000;
// This bounds the wait for each operation that need not end: a write may have no reply, and a body may be a stream.
const OPERATION_TIMEOUT_MS = 5000;
const TOTAL_TIMEOUT_MS = 20_000;
// After this only operations count, so that the wait ends between two heartbeats.
const MAX_ACTIVITY_DEADLINE_MS = TOTAL_TIMEOUT_MS - ACTIVITY_TIMEOUT_MS;

/** Maps each client socket to its bytesRead at its last write, or to undefined before its first. */
const sockets = new Map();
/** Maps each unfinished request of fetch to whether its response has begun. */
const fetchRequests = new Map();
const cleanups = [];
let requestCount = 0;

function observeSocketMethod(name, observe) {
  const original = Socket.prototype[name];
  function callObserved(...args) {
    observe?.(this);
    return original.apply(this, args);
  }
  Socket.prototype[name] = callObserved;
  cleanups.push(() => {
    observe = undefined; // the function may have wrapped callObserved
    if (Socket.prototype[name] === callObserved) {
      Socket.prototype[name] = original;
    }
  });
}

function observeFetchEvent(name, observe) {
  const listener = ({ request }) => observe(request);
  subscribe(`undici:request:${name}`, listener);
  cleanups.push(() => unsubscribe(`undici:request:${name}`, listener));
}

function startIOTracking() {
  observeSocketMethod("connect", (socket) => sockets.set(socket, undefined));
  observeSocketMethod("_writeGeneric", (socket) => {
    if (socket.remotePort && !socket.server) {
      // Writes without a reply between them are one request.
      requestCount += Number(sockets.get(socket) !== socket.bytesRead);
      sockets.set(socket, socket.bytesRead);
    }
  });
  // No event reports the end of an upgrade or a tunnel.
  observeFetchEvent("create", (request) => !request.upgrade && request.method !== "CONNECT" && fetchRequests.set(request, false));
  observeFetchEvent("headers", (request) => fetchRequests.has(request) && fetchRequests.set(request, true));
  observeFetchEvent("trailers", (request) => fetchRequests.delete(request));
  observeFetchEvent("error", (request) => fetchRequests.delete(request));
}

function stopIOTracking() {
  cleanups.splice(0).forEach((cleanup) => cleanup());
  sockets.clear();
  fetchRequests.clear();
}

const hasReader = (socket) => socket.listenerCount("data") + socket.listenerCount("readable") > 0;

const formatAddress = (socket) => `${socket._host ?? socket.remoteAddress}:${socket.remotePort}`;

/** Yields each operation in progress. It is the same one while its owner and step are. address is that of its server. */
function* listOperations() {
  for (const [request, hasResponse] of fetchRequests) {
    yield { owner: request, step: hasResponse, address: String(request.origin), timeoutMs: hasResponse ? OPERATION_TIMEOUT_MS : Infinity };
  }
  for (const [socket, bytesReadAtWrite] of sockets) {
    const operation = { owner: socket, step: socket.bytesRead, address: formatAddress(socket) };
    const request = socket._httpMessage;
    if (socket.destroyed) {
      sockets.delete(socket);
    } else if (request && !request.res?.complete) {
      yield { ...operation, owner: request, step: request.res, timeoutMs: request.res ? OPERATION_TIMEOUT_MS : Infinity };
    } else if (hasReader(socket) && socket.bytesRead === (bytesReadAtWrite ?? 0)) {
      yield bytesReadAtWrite === undefined ? { owner: socket, timeoutMs: ACTIVITY_TIMEOUT_MS } : { ...operation, timeoutMs: OPERATION_TIMEOUT_MS };
    }
  }
  for (const request of process._getActiveRequests()) {
    yield { owner: request, timeoutMs: OPERATION_TIMEOUT_MS }; // a lookup, connect, write or file operation
  }
}

/** Node.js lists no request for a job of crypto, zlib or the WebAssembly compiler, such as one in a login. */
function hasRunningThread() {
  return readdirSync("/proc/self/task").some((threadId) => {
    try {
      return Number(threadId) !== pid && /\) [RD] [^)]*$/.test(readFileSync(`/proc/self/task/${threadId}/stat`, "latin1"));
    } catch {
      return false; // the thread has exited
    }
  });
}

const countTrafficBytes = (socket) => socket.bytesRead + (socket.bytesWritten ?? 0);

/** Lets the event loop run the overdue timers, poll for I/O and then run the close callbacks. */
async function runPendingCallbacks() {
  await new Promise(setImmediate);
  await new Promise(setImmediate);
}

/** Runs the event loop until no operation is in progress, or for TOTAL_TIMEOUT_MS, and returns the remaining operations and streams. */
async function waitForIO() {
  const starts = new WeakMap();
  let activityDeadlineMs;
  let elapsedMs = 0;
  let observedRequestCount = requestCount;
  let quietAtMs = 0;
  let trafficBytes = 0;
  const socketTraffic = new WeakMap();
  const getAgeMs = ({ owner, step }) => {
    if (!starts.has(owner) || starts.get(owner).step !== step) {
      starts.set(owner, { step, elapsedMs });
    }
    return elapsedMs - starts.get(owner).elapsedMs;
  };
  for (;;) {
    const startSeconds = uptime();
    const hadRunningThread = hasRunningThread(); // a job that has ended by now has its callback run next
    await runPendingCallbacks();
    const operations = Array.from(listOperations(), (operation) => ({ ...operation, ageMs: getAgeMs(operation) }));
    const isBusy = operations.some(({ ageMs, timeoutMs }) => ageMs < timeoutMs);
    let totalBytes = 0;
    for (const socket of sockets.keys()) {
      const byteCount = countTrafficBytes(socket);
      totalBytes += byteCount;
      if (byteCount !== (socketTraffic.get(socket)?.byteCount ?? 0)) {
        socketTraffic.set(socket, { byteCount, quietAtMs: elapsedMs + QUIET_PERIOD_MS });
      }
    }
    if (trafficBytes !== totalBytes) {
      trafficBytes = totalBytes;
      quietAtMs = elapsedMs + QUIET_PERIOD_MS;
    }
    // Each reply has its own ACTIVITY_TIMEOUT_MS for its later parts, even if its first arrived between two polls.
    if (isBusy || observedRequestCount !== requestCount) {
      observedRequestCount = requestCount;
      activityDeadlineMs = undefined;
    }
    if (!isBusy) {
      activityDeadlineMs ??= Math.min(elapsedMs + ACTIVITY_TIMEOUT_MS, MAX_ACTIVITY_DEADLINE_MS);
    }
    const isActive = elapsedMs < activityDeadlineMs && (elapsedMs < quietAtMs || hadRunningThread || hasRunningThread());
    if (elapsedMs >= TOTAL_TIMEOUT_MS || (!isBusy && !isActive)) {
      const streams = [...sockets.keys()].filter((socket) => elapsedMs < socketTraffic.get(socket)?.quietAtMs);
      return [...operations, ...streams.map((socket) => ({ address: formatAddress(socket) }))];
    }
    await sleep(POLL_INTERVAL_MS);
    elapsedMs += Math.min(1000 * (uptime() - startSeconds), MAX_POLL_MS);
  }
}

/**
 * Throws if operations, a result of waitForIO, has an overdue HTTP request. Any other one may be a
 * heartbeat, an acknowledgement or a subscription, which copies do without, so it is only reported.
 */
function checkOpenRequests(operations) {
  const remedy = "await it at the top level or with registerBeforeSnapshot(() => promise), or start it in an after-restore hook";
  const overdue = operations.find(({ timeoutMs, ageMs }) => timeoutMs === Infinity && ageMs >= TOTAL_TIMEOUT_MS / 2);
  if (overdue) {
    const cause = `initialization's HTTP request to ${overdue.address} has no response after ${Math.round(overdue.ageMs / 1000)} s`;
    throw createPlatformError("Sandbox.UnsupportedState", `${cause}, and every copy would fail or repeat it; ${remedy}`);
  }
  for (const address of new Set(operations.flatMap((operation) => operation.address ?? []))) {
    console.warn(`The snapshot waits no longer for ${address}. If the function needs a reply from there, ${remedy}.`);
  }
}

module.exports = { checkOpenRequests, runPendingCallbacks, startIOTracking, stopIOTracking, waitForIO };
