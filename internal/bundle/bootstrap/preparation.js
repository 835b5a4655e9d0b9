// Runs the request paths of Node.js and of common libraries before a full snapshot, so that no copy runs them cold.
//
// It uses clients, applications and a loopback server of its own, and so none of the function's code. That would not
// hold if something traced or had replaced those paths, and then it does nothing. See journal/first-invocation.md.
"use strict";

const { hasSubscribers } = require("node:diagnostics_channel");
const { once } = require("node:events");
const { readFileSync } = require("node:fs");
const { Socket } = require("node:net");

const { runPendingCallbacks, waitForIO } = require("./connections.js");
const { createPrivateDispatcher } = require("./fetch.js");
const { observeCalls } = require("./patches.js");
const prepared = require("./prepared-requests.js");

const ROUND_COUNT = 30;
const TIMEOUT_MS = 10_000;
const PREPARED_MODULE = /\/node_modules\/(express|@aws-sdk|next)\//;
const TRACING_MODULE = /\/node_modules\/(@opentelemetry\/instrumentation|@sentry\/|aws-xray-sdk|(import|require)-in-the-middle|shimmer|dd-trace|newrelic|nock\/)/;
const TRACING_CHANNELS = ["http.client.request.start", "http.client.response.finish", "http.server.request.start", "net.client.socket", "undici:request:create"];

const { clearTimeout, fetch, setTimeout } = globalThis; // the function may replace them

let hasNetworkObserver = false;
let trackedConnect;

/** Must precede the function's imports. */
function watchForTracing() {
  trackedConnect = Socket.prototype.connect;
  observeCalls(require("node:perf_hooks").PerformanceObserver.prototype, "observe", (_observer, [options]) => {
    hasNetworkObserver ||= /\b(dns|http|net|resource)\b/.test([options?.type, options?.entryTypes]);
  });
}

const hasOwnSecureContext = () => /configSecureContext/.test(require("node:tls").createSecureContext);

function isTraced() {
  const http = require("node:http");
  return (
    hasNetworkObserver ||
    Socket.prototype.connect !== trackedConnect ||
    !hasOwnSecureContext() ||
    TRACING_CHANNELS.some(hasSubscribers) ||
    Object.keys(require.cache).some((path) => TRACING_MODULE.test(path)) ||
    !/return new ClientRequest\(/.test(http.request) ||
    !/return new Server\(/.test(http.createServer) ||
    !/(new |Construct\()ClientRequest\b/.test(require("node:https").request) ||
    !/normalizeConnectArgs/.test(require("node:tls").connect) ||
    !/GetAddrInfoReqWrap/.test(require("node:dns").lookup) ||
    !/new Hash\(/.test(require("node:crypto").createHash) ||
    Object.hasOwn(http.Server.prototype, "emit")
  );
}

/** The global dispatcher may have the function's proxy or interceptors, so these use their own. */
function listFetchRequests(url, closers) {
  const dispatcher = fetch !== undefined && fetch === globalThis.fetch ? createPrivateDispatcher() : undefined;
  if (dispatcher === undefined) {
    return [];
  }
  let lastRequest;
  closers.push(async () => {
    await lastRequest?.catch(() => {}); // one that the timeout has interrupted records its timing when it ends
    await dispatcher.destroy();
    await runPendingCallbacks();
    performance.clearResourceTimings(`${url}/`);
  });
  const sendRequest = async () => (await fetch(url, { dispatcher, method: "POST", headers: prepared.JSON_HEADERS, body: prepared.BODY })).json();
  return [() => (lastRequest = sendRequest())];
}

function answerRequest(request, response) {
  const connection = request.url === "/keep" ? request.headers.connection : "close";
  request.resume().on("end", () => response.writeHead(200, { ...prepared.JSON_HEADERS, connection }).end(request.method === "PUT" ? "" : prepared.BODY));
}

/** Returns the port of server. */
async function listen(server, closers) {
  closers.push(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
}

async function listRequests(hasEgress, closers) {
  const url = `http://127.0.0.1:${await listen(require("node:http").createServer(answerRequest), closers)}`;
  const requests = [
    ...prepared.listDigestRequests(), ...prepared.listHTTPRequests(`${url}/keep`, undefined, closers),
    ...(await prepared.listAWSRequests(url, closers)), ...prepared.listExpressRequests(), ...prepared.listNextRequests(),
  ];
  if (hasEgress) {
    const pem = readFileSync(`${__dirname}/preparation.pem`);
    const port = await listen(new (require("node:https").Server)({ cert: pem, key: pem }, answerRequest), closers);
    requests.push(...listFetchRequests(url, closers), ...prepared.listAxiosRequests(url, closers), ...prepared.listHTTPRequests(`https://localhost:${port}/keep`, pem, closers));
  }
  return requests;
}

async function runRequests(hasEgress) {
  const closers = [];
  try {
    const requests = new Set(await listRequests(hasEgress, closers));
    const timeout = new Promise((_resolve, reject) => {
      const timer = setTimeout(reject, TIMEOUT_MS);
      closers.push(() => clearTimeout(timer));
    });
    for (let round = 0; round < ROUND_COUNT; round++) {
      for (const request of requests) {
        await Promise.race([request().catch(() => requests.delete(request)), timeout]); // a library of an unknown version is only slower
      }
    }
  } finally {
    await Promise.all(closers.map((close) => close()));
  }
}

/** Ignores each failure, which the first request then meets as in a fresh process. */
async function prepareLibraries(hasEgress) {
  try {
    if (hasEgress && hasOwnSecureContext() && !/use-(openssl|system)-ca/.test(process.env.NODE_OPTIONS) && String(process.config.variables.node_shared_openssl) !== "true") {
      require("node:tls").createSecureContext(); // parses the built-in authorities, once for the process
    }
    if (prepared.findModules("next/dist/server/next-server.js").length > 0) {
      await waitForIO(); // it loads its pages and React in the background
    }
    // Of a bundled SDK, only its use of node:https shows.
    const hasLibrary = process.moduleLoadList.includes("NativeModule https") || Object.keys(require.cache).some((path) => PREPARED_MODULE.test(path));
    if ((hasEgress || hasLibrary) && !isTraced()) {
      await runRequests(hasEgress);
    }
  } catch {
    // the function has changed a built-in module, or a request has timed out
  }
}

module.exports = { prepareLibraries, watchForTracing };
