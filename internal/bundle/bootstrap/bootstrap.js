// Runs a Node.js handler as AWS Lambda's runtime does, with snapshot hooks.
//
// Whatever can be done before the snapshot is done there, once. A restored copy
// resumes inside waitForRestore.
"use strict";

const { AsyncResource } = require("node:async_hooks");
const fs = require("node:fs");

const { setTimeout: sleep } = require("node:timers/promises");
const { getHeapCodeStatistics, setFlagsFromString } = require("node:v8");
const { MODE, readClockUnobserved, setClockObservation } = require("./barriers.js");
const { Client, connect, formatPost, INVOCATION_NEXT, PRIME_NEXT, RESTORE_NEXT } = require("./client.js");
const { shiftTimeOrigin } = require("./clocks.js");
const { closeIdleConnections, runPendingCallbacks, waitForIO } = require("./connections.js");
const { runDry } = require("./dry-run.js");
const { createPlatformError, describeError, HAS_NODE_24_RULES } = require("./errors.js");
const { loadFetch } = require("./fetch.js");
const fillHeap = require("./fill_heap.node");
const { releaseSources } = require("./frames.js");
const { endInitialization, expireSeeds, isInitializing } = require("./generators.js");
const { Invocation } = require("./invocation.js");
const { loadHandler } = require("./loader.js");
const { configureLogging, REQUEST_ID } = require("./logging.js");
const { closeDebugger } = require("./pools.js");
const { prepareLibraries, watchForTracing } = require("./preparation.js");
const { findLateCompletion } = require("./reachability.js");
const { prepareSnapshot, reseed, startTracking } = require("./reseed.js");
const hooks = require("./snapshot-restore.js");

const { gc, setImmediate } = globalThis; // the function may replace them

const { cpuUsage } = process;

// The wait after a result keeps the event loop busy, so its limit is in CPU time, which a loaded host does not use up.
const MAX_FILE_WAIT_US = 100_000;
const STATUS_STOP = 200;
const WARM_UP_COUNT = 64; // their replies must fit in the client's first read
const WARM_UP_REPLY =
  'HTTP/1.1 200 OK\r\nContent-Length: 15\r\nLambda-Runtime-Deadline-Ms: 1\r\n\r\n{"key":[1,"a"]}';

let client;
let dryHandler;
let invocation;
let isHandlerPending = false; // an event has arrived, and its handler has not been called
let lateCompletion = "context";
let mayHavePendingCallbacks = true;
let startErrorPath = "/init/error";

/** Reports a failure to start. The server answers by closing the connection. */
function exitWithError(error, errorType) {
  try {
    console.error(error);
    const errorObject = describeError(error);
    client.send(formatPost(startErrorPath, JSON.stringify({ ...errorObject, errorType: errorType ?? errorObject.errorType })));
    client.receiveReply();
  } finally {
    process.exit(1);
  }
}

/** Tells the host if the process is about to exit without calling the handler for its event. */
function reportSkippedHandler() {
  if (isHandlerPending) {
    isHandlerPending = false;
    client.send(formatPost("/handler/skipped", ""));
    client.receiveReply();
  }
}

/** Ends the process at the process event eventName. An invocation that has its result keeps it. */
function exitOnEvent(eventName, heading, exitCode, convertToError) {
  process.on(eventName, (thrown) => {
    if (HAS_NODE_24_RULES && process.listenerCount(eventName) > 1) {
      return; // the function handles it
    }
    if (invocation === undefined) {
      exitWithError(convertToError(thrown));
    }
    try {
      reportSkippedHandler();
      invocation.fail(convertToError(thrown), heading);
      client.receiveReply();
    } finally {
      process.exit(exitCode);
    }
  });
}

/**
 * Receives one event. The handler's result goes to onSettled. The event loop has not run since the
 * snapshot or the last invocation, so timers first expire tokens, and pools drop closed connections.
 */
async function startInvocation(connection, handler, onSettled) {
  const reply = connection.receiveReply();
  invocation = new Invocation(reply, onSettled);
  if (mayHavePendingCallbacks) {
    isHandlerPending = true;
    await runPendingCallbacks();
    isHandlerPending = false;
  }
  mayHavePendingCallbacks = true;
  invocation.start(reply.head.includes("\r\nBurst-Dry-Run: ") ? dryHandler : handler, lateCompletion);
}

/**
 * Runs the invocation path and a timer on canned replies, so that V8 compiles them before the
 * snapshot and not in every copy.
 */
async function warmUp() {
  const path = "/tmp/.warm-up";
  fs.writeFileSync(path, WARM_UP_REPLY.repeat(WARM_UP_COUNT));
  const descriptor = fs.openSync(path, "r+");
  const cannedClient = new Client(descriptor);
  for (let index = 0; index < WARM_UP_COUNT; index++) {
    mayHavePendingCallbacks = index % 2 === 0;
    const request = await new Promise((resolve) => startInvocation(cannedClient, (event) => sleep(0, event), resolve));
    await new Promise((resolve) => new AsyncResource("WarmUp").runInAsyncScope(setImmediate, undefined, resolve));
    cannedClient.send(request);
    reseed();
    Math.random();
    hasFileRequest();
  }
  invocation = globalThis[REQUEST_ID] = undefined;
  fs.closeSync(descriptor);
  fs.unlinkSync(path);
}

/** Passes the handler each event that the host has for it before the snapshot. */
async function prime(handler) {
  for (;;) {
    client.send(PRIME_NEXT);
    const reply = client.receiveReply();
    if (!reply.head.startsWith("HTTP/1.1 200")) {
      return;
    }
    mayHavePendingCallbacks = true;
    // The result is sent at once, since an uncaught exception ends the process next.
    await new Promise((resolve) => startInvocation({ receiveReply: () => reply }, handler, (request) => resolve(client.send(request))));
    client.receiveReply();
    invocation = globalThis[REQUEST_ID] = undefined;
  }
}

async function runHooks(list, errorType) {
  try {
    for (const hook of list) {
      await hook();
    }
  } catch (error) {
    exitWithError(error, errorType);
  }
}

/** Loggers such as pino write through the thread pool, and start each write in the previous one's callback. */
const hasFileRequest = () => process._getActiveRequests().some((request) => request.constructor?.name.startsWith("FSReq"));

function getCPUMicroseconds() {
  const { user, system } = cpuUsage();
  return user + system;
}

function serve(handler) {
  // A result is sent in the handler's AsyncLocalStorage context, which the next invocation must not inherit.
  const initialScope = new AsyncResource("Invocation");
  // The result is sent at once, since the process may exit next. The next event is requested from the
  // event loop, not from a microtask: otherwise a handler that never waits would keep the loop from running.
  const sendResult = (request) => {
    client.send(request);
    initialScope.runInAsyncScope(setImmediate, undefined, serveNext);
  };
  const serveNext = (deadline) => {
    if (hasFileRequest() && (deadline ??= getCPUMicroseconds() + MAX_FILE_WAIT_US) > getCPUMicroseconds()) {
      setImmediate(serveNext, deadline);
      return;
    }
    client.send(INVOCATION_NEXT);
    client.receiveReply();
    startInvocation(client, handler, sendResult);
  };
  startInvocation(client, handler, sendResult);
}

/**
 * Reports whether the event loop waits for a timer or a socket, referenced or not. Without one, a
 * copy skips the loop before its first handler call, which saves about 110 page faults.
 */
function hasActiveHandle() {
  return process.report.getReport().libuv.some((handle) => handle.is_active && /^(timer|tcp|pipe|udp|poll)$/.test(handle.type));
}

/** Leaves V8 with no collection work, which every copy would otherwise repeat. */
function collectGarbage() {
  closeDebugger();
  releaseSources();
  gc();
  // gc returns before sweeping has ended, and V8 then links the swept pages to
  // its free lists at a later allocation. Iterating the heap forces both now.
  getHeapCodeStatistics();
}

/** Takes the snapshot, and returns in each copy. Without remaining work, the copy has asked for its first event. */
function waitForRestore(hasRemainingWork) {
  prepareSnapshot(client);
  client.send(RESTORE_NEXT);
  client.receiveReply();
  startErrorPath = "/restore/error";
  if (!hasRemainingWork) {
    client.send(INVOCATION_NEXT); // the round trip overlaps the reseeding
    reseed();
    return;
  }
  reseed();
  client.send(formatPost("/restore/hooks", "")); // from here on, a delay is the function's
  client.receiveReply();
}

/** Takes an early snapshot, unless the deployer has accepted barrier. A collection here would delay the function's timers. */
function stopAtBarrier(barrier) {
  if (client.postJSON("/init/barrier", barrier) === STATUS_STOP) {
    setFlagsFromString("--lazy"); // each copy compiles the remaining modules, so it should compile only what runs
    waitForRestore(true);
    shiftTimeOrigin();
  }
}

/** Runs the hooks, with the snapshot between them if it is still to be taken, and asks for the first event. */
async function finishInitialization() {
  if (hooks.beforeSnapshotHooks.length > 0) {
    if (isInitializing()) {
      await waitForIO(); // a hook may close a connection, and may await or cancel what remains
    }
    await runHooks(hooks.beforeSnapshotHooks, "Runtime.BeforeSnapshotError");
  }
  // In an early run, any callback may reach a barrier, and so continue in a copy.
  const reconnects = isInitializing() ? await closeIdleConnections() : [];
  if (isInitializing()) {
    mayHavePendingCallbacks = readClockUnobserved(hasActiveHandle);
    collectGarbage();
    fillHeap();
    await runPendingCallbacks();
  }
  const steps = [...reconnects, ...hooks.afterRestoreHooks];
  if (isInitializing()) {
    waitForRestore(steps.length > 0);
    if (steps.length === 0) {
      return;
    }
  }
  mayHavePendingCallbacks = true;
  await runPendingCallbacks(); // as before a handler
  await runHooks(steps, "Runtime.AfterRestoreError");
  client.send(INVOCATION_NEXT);
}

async function main() {
  setClockObservation(false);
  if (process.versions.node.startsWith("20.")) {
    // Each of many copies would optimize functions that it runs too seldom to repay that. Later versions wait longer by default.
    setFlagsFromString("--interrupt-budget=1000000"); // see journal/first-invocation.md
  }
  client = await connect(process.env.AWS_LAMBDA_RUNTIME_API);
  configureLogging();
  if (process.env.AWS_EXECUTION_ENV === "AWS_Lambda_nodejs") {
    process.env.AWS_EXECUTION_ENV += `${parseInt(process.versions.node)}.x`; // a host does not know the version
  }
  const { log } = console;
  dryHandler = (event, context) => runDry(event, context, log);
  exitOnEvent("uncaughtException", "Uncaught Exception", 129, (error) => error);
  exitOnEvent("unhandledRejection", "Unhandled Promise Rejection", 128, (reason) =>
    createPlatformError("Runtime.UnhandledPromiseRejection", reason),
  );
  process.on("exit", reportSkippedHandler);
  process.on("beforeExit", () => invocation?.finish());

  const hasEgress = "BURST_HAS_EGRESS" in process.env;
  delete process.env.BURST_HAS_EGRESS;
  delete process.env.BURST_SNAPSHOT_MODE;
  if (MODE === "exec") {
    setFlagsFromString("--lazy");
    endInitialization();
    expireSeeds();
  } else {
    await warmUp();
    startTracking();
  }
  if (MODE === "early") {
    require("./early.js").observeBarriers(stopAtBarrier);
  } else if (MODE === "full") {
    watchForTracing();
  }
  const handler = await loadHandler(process.env.LAMBDA_TASK_ROOT, process.env._HANDLER);
  lateCompletion = findLateCompletion(handler, process.env.LAMBDA_TASK_ROOT);
  if (isInitializing()) {
    loadFetch();
  }
  if (MODE === "full") {
    await prepareLibraries(hasEgress);
    await prime(handler);
  }
  await finishInitialization();
  serve(handler);
}

main().catch((error) => exitWithError(error));
