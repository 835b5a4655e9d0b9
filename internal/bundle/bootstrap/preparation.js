// Runs the request paths of Node.js and of common libraries before a full snapshot, so that no copy runs them cold.
//
// It uses clients, applications and a loopback server of its own, and so none of the function's code. That would not
// hold if something traced or had replaced those paths, and then it does nothing. See journal/first-invocation.md.
"use strict";

const { hasSubscribers } = require("node:diagnostics_channel");
const { once } = require("node:events");
const { readFileSync } = require("node:fs");
const { dirname } = require("node:path");

const ROUND_COUNT = 30;
const TIMEOUT_MS = 10_000;
const TRACING_MODULE = /\/node_modules\/(@opentelemetry\/instrumentation|@sentry\/|aws-xray-sdk|(import|require)-in-the-middle|shimmer|dd-trace|newrelic|nock\/)/;
const TRACING_CHANNELS = ["http.client.request.start", "http.client.response.finish", "http.server.request.start", "net.client.socket", "undici:request:create"];
const DISPATCHER = Symbol.for("undici.globalDispatcher.1");
const BODY = JSON.stringify({ text: "a", list: [1, true] });
const JSON_HEADERS = { "content-type": "application/json" };
// One command of each service, with its input. Most of the path is common to all commands.
const AWS_COMMANDS = {
  dynamodb: ["DynamoDB", "GetItem", { TableName: "table", Key: { key: { S: "a" } } }],
  lambda: ["Lambda", "Invoke", { FunctionName: "name", Payload: BODY }],
  s3: ["S3", "PutObject", { Bucket: "bucket", Key: "key", Body: BODY }],
  "secrets-manager": ["SecretsManager", "GetSecretValue", { SecretId: "name" }],
  sesv2: ["SESv2", "GetAccount", {}],
  sqs: ["SQS", "DeleteMessage", { QueueUrl: "queue", ReceiptHandle: "handle" }],
  ssm: ["SSM", "GetParameter", { Name: "name" }],
};

const { clearTimeout, fetch, setTimeout } = globalThis; // the function may replace them

let defaultDispatcher;

const findModules = (suffix) => Object.values(require.cache).filter(({ filename }) => filename?.endsWith(`/node_modules/${suffix}`));

/** Reports whether each method of object has its source in one of texts. */
function hasOwnMethods(object, texts) {
  const methods = Object.values(Object.getOwnPropertyDescriptors(object)).filter(({ value }) => typeof value === "function");
  return methods.every(({ value }) => texts.some((text) => text.includes(Function.prototype.toString.call(value))));
}

function isTraced() {
  const http = require("node:http");
  return (
    TRACING_CHANNELS.some(hasSubscribers) ||
    Object.keys(require.cache).some((path) => TRACING_MODULE.test(path)) ||
    !/return new ClientRequest\(/.test(http.request) ||
    !/return new Server\(/.test(http.createServer) ||
    Object.hasOwn(http.Server.prototype, "emit")
  );
}

function listAWSRequests(endpoint, closers) {
  return Object.entries(AWS_COMMANDS).flatMap(([packageName, [service, command, input]]) =>
    findModules(`@aws-sdk/client-${packageName}/dist-cjs/index.js`).map(({ exports }) => {
      const credentials = { accessKeyId: "unused", secretAccessKey: "unused" };
      const options = { endpoint, credentials, region: "us-east-1", defaultsMode: "legacy", maxAttempts: 1, forcePathStyle: true, useQueueUrlAsEndpoint: false };
      const client = new exports[`${service}Client`](options);
      closers.push(() => client.destroy());
      return () => client.send(new exports[`${command}Command`](input));
    }),
  );
}

function listExpressRequests() {
  const event = {
    version: "2.0", rawPath: "/items/1", rawQueryString: "", body: BODY, headers: { host: "localhost", ...JSON_HEADERS },
    requestContext: { http: { method: "POST", path: "/items/1", sourceIp: "127.0.0.1" } },
  };
  const [adapter] = findModules("serverless-http/serverless-http.js");
  return findModules("express/index.js").flatMap(({ exports: express, filename }) => {
    const sources = ["application", "request", "response"].map((name) => readFileSync(`${dirname(filename)}/lib/${name}.js`, "utf8"));
    if (adapter === undefined || ![express.application, express.request, express.response].every((methods) => hasOwnMethods(methods, sources))) {
      return [];
    }
    const app = express().use((_request, _response, next) => next());
    app.post("/items/:id", express.json(), async (request, response) => response.status(200).json({ ...request.params, ...request.body }));
    const handler = adapter.exports(app);
    return () => handler(structuredClone(event), {});
  });
}

/** The function may have given fetch a proxy or interceptors through the package undici. */
function listFetchRequests(url) {
  const isOwn = fetch !== undefined && fetch === globalThis.fetch && globalThis[DISPATCHER] === defaultDispatcher;
  return isOwn ? [async () => (await fetch(url, { method: "POST", headers: JSON_HEADERS, body: BODY })).json()] : [];
}

/** Node.js loads fetch at its first use, which would cost each copy 100 ms. The function may have installed its own dispatcher. */
function loadFetch() {
  const isInstalled = DISPATCHER in globalThis;
  void globalThis.Headers;
  defaultDispatcher = isInstalled || process.env.NODE_USE_ENV_PROXY ? null : globalThis[DISPATCHER];
}

async function runRequests(hasEgress) {
  const server = require("node:http").createServer((request, response) => {
    request.resume().on("end", () => response.writeHead(200, { ...JSON_HEADERS, connection: "close" }).end(request.method === "PUT" ? "" : BODY));
  });
  const closers = [() => server.close().closeAllConnections()];
  try {
    await once(server.listen(0, "127.0.0.1"), "listening");
    const url = `http://127.0.0.1:${server.address().port}`;
    const requests = [...listAWSRequests(url, closers), ...listExpressRequests(), ...(hasEgress ? listFetchRequests(url) : [])];
    const timeout = new Promise((_resolve, reject) => {
      const timer = setTimeout(reject, TIMEOUT_MS);
      closers.push(() => clearTimeout(timer));
    });
    for (let round = 0; round < ROUND_COUNT; round++) {
      for (const request of requests) {
        await Promise.race([request(), timeout]);
      }
    }
  } finally {
    closers.forEach((close) => close());
  }
}

/** Ignores each failure, which the first request then meets as in a fresh process. */
async function prepareLibraries(hasEgress) {
  try {
    if (hasEgress && !/use-(openssl|system)-ca/.test(process.env.NODE_OPTIONS) && String(process.config.variables.node_shared_openssl) !== "true") {
      require("node:tls").createSecureContext(); // parses the built-in authorities, once for the process
    }
    if ((hasEgress || Object.keys(require.cache).some((path) => /\/node_modules\/(express|@aws-sdk)\//.test(path))) && !isTraced()) {
      await runRequests(hasEgress);
    }
  } catch {
    // a library of an unknown version is only slower
  }
}

module.exports = { loadFetch, prepareLibraries };
