// Lets the I/O that initialization has started end, as in `const ready = fetch(url)`, and closes the idle connections.
//
// A connection that stays open is a barrier, so the timeouts here decide the snapshot's mode and never an answer.
"use strict";

const { subscribe, unsubscribe } = require("node:diagnostics_channel");
const EventEmitter = require("node:events");
const { readdirSync, readFileSync } = require("node:fs");
const { Socket } = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");

const { describeSession, recordWrite } = require("./database-clients.js");
const { describeCallSite } = require("./frames.js");
const { isInitializing } = require("./generators.js");
const { observeCalls, undoSteps } = require("./patches.js");

// The function may replace these.
const { setImmediate } = globalThis;
const { pid, uptime } = process;

// The first turn of the event loop may have polled already. One each reads a peer's last message, reads its end, and emits "close".
const PENDING_TURN_COUNT = 4;
const POLL_INTERVAL_MS = 2;
// One poll counts for at most this long, so that a pause of the host expires no timeout.
const MAX_POLL_MS = 25;
// The wait ends after so long without MIN_PROGRESS_BYTES of traffic.
const REQUEST_TIMEOUT_MS = 20_000; // while a known client waits for a reply
const ACTIVITY_TIMEOUT_MS = 2000; // for any other connection or thread, which need never end
const MIN_PROGRESS_BYTES = 256 * 1024;
const TOTAL_TIMEOUT_SECONDS = 60;

const socketLocations = new Map();
const fetchRequests = new WeakMap(); // the last one of each socket
// Agents and database clients are event emitters. Their fields identify them, also in a bundle.
const emitters = [];
// The server's port of each connection that a copy may reopen.
const reopenedPorts = [];

function trackConnections() {
  const recordRequest = ({ socket, request }) => fetchRequests.set(socket, request);
  subscribe("undici:client:sendHeaders", recordRequest);
  observeCalls(Socket.prototype, "connect", (socket) => socketLocations.set(socket, describeCallSite()));
  observeCalls(Socket.prototype, "_writeGeneric", (socket, [isVector, data]) => recordWrite(socket, isVector ? data.map(({ chunk }) => chunk) : [data], listEmitters));
  observeCalls(EventEmitter, "init", (emitter) => emitters.push(new WeakRef(emitter)));
  undoSteps.push(() => {
    unsubscribe("undici:client:sendHeaders", recordRequest);
    socketLocations.clear();
    emitters.length = 0;
  });
}

const listEmitters = () => emitters.flatMap((reference) => reference.deref() ?? []);

function listOpenSockets() {
  const isRuntimeAPI = (socket) => `${socket.remoteAddress}:${socket.remotePort}` === process.env.AWS_LAMBDA_RUNTIME_API;
  return [...socketLocations.keys()].filter((socket) => !socket.destroyed && !isRuntimeAPI(socket));
}

/** Returns the open sockets for the report, which names their call sites. */
const describeSockets = () => listOpenSockets().flatMap((socket) => (socket._handle?.fd >= 0 ? { descriptor: socket._handle.fd, location: socketLocations.get(socket) } : []));

function listIdleHTTPSockets() {
  const freeSockets = listEmitters().flatMap((agent) => Object.values(agent.freeSockets ?? {}).flat());
  const isComplete = (request) => request?.completed && !request.upgrade && request.method !== "CONNECT";
  return listOpenSockets().filter((socket) => freeSockets.includes(socket) || isComplete(fetchRequests.get(socket)));
}

function closeIdleHTTPSockets() {
  listIdleHTTPSockets().forEach((socket) => socket.destroy());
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

/** Lets the event loop run the overdue timers, poll for I/O and then run the close callbacks. */
async function runPendingCallbacks() {
  for (let turn = 0; turn < PENDING_TURN_COUNT; turn++) {
    await new Promise(setImmediate);
  }
}

const listSessions = () => (listOpenSockets().length > 0 ? listEmitters().flatMap((client, _index, all) => describeSession(client, all) ?? []) : []);

/** Returns how long the work in progress may be without traffic, or 0 if there is none. */
function getTimeoutMs(sessions) {
  const knownSockets = [...listIdleHTTPSockets(), ...sessions.flatMap(({ socket }) => [socket, socket?._parent])];
  const others = listOpenSockets().filter((socket) => !knownSockets.includes(socket));
  const hasRequest = (socket) => socket._httpMessage || fetchRequests.get(socket)?.upgrade === null;
  if (sessions.some(({ isBusy }) => isBusy) || others.some(hasRequest)) {
    return REQUEST_TIMEOUT_MS;
  }
  return others.length > 0 || process._getActiveRequests().length > 0 || hasRunningThread() ? ACTIVITY_TIMEOUT_MS : 0;
}

/** Runs the event loop until no work is in progress, or until a timeout. onEnd gets the sessions before any other callback can use them. */
async function waitForIO(onEnd) {
  const deadlineSeconds = uptime() + TOTAL_TIMEOUT_SECONDS;
  for (let stalledMs = 0, progressBytes = 0; ; ) {
    const startSeconds = uptime();
    const minTimeoutMs = hasRunningThread() ? ACTIVITY_TIMEOUT_MS : 0; // a job that has ended by now has its callback run next
    await runPendingCallbacks();
    const sessions = listSessions();
    if (!isInitializing() || stalledMs >= Math.max(getTimeoutMs(sessions), minTimeoutMs) || uptime() > deadlineSeconds) {
      return onEnd?.(sessions);
    }
    await sleep(POLL_INTERVAL_MS);
    stalledMs += Math.min(1000 * (uptime() - startSeconds), MAX_POLL_MS);
    const receivedBytes = [...socketLocations.keys()].reduce((sum, socket) => sum + socket.bytesRead, 0);
    if (receivedBytes >= progressBytes + MIN_PROGRESS_BYTES) {
      [stalledMs, progressBytes] = [0, receivedBytes];
    }
  }
}

/** Closes the idle connections, and returns the steps, at most one, that each copy must await to reconnect. */
async function closeIdleConnections() {
  const reconnects = await waitForIO((sessions) => {
    closeIdleHTTPSockets();
    const idleSessions = sessions.filter(({ suspend }) => suspend !== undefined);
    reopenedPorts.push(...idleSessions.flatMap(({ socket }) => socket.remotePort ?? []));
    return idleSessions.flatMap(({ suspend }) => suspend() ?? []);
  });
  await runPendingCallbacks();
  return reconnects.length > 0 ? [() => Promise.all(reconnects.map((reconnect) => reconnect()))] : [];
}

module.exports = { closeIdleConnections, closeIdleHTTPSockets, describeSockets, reopenedPorts, runPendingCallbacks, trackConnections, waitForIO };
