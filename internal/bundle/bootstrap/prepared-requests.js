// The requests that preparation.js repeats. Each list holds async functions that make one, through objects of their own.
"use strict";

const { once } = require("node:events");
const { readFileSync } = require("node:fs");
const { dirname } = require("node:path");

const { waitForIO } = require("./connections.js");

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
const AWS_FILE_VARIABLES = ["AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"];
const ABSENT_PATH = `${__dirname}/absent`;

const findModules = (suffix) => Object.values(require.cache).filter(({ filename }) => filename?.endsWith(`/node_modules/${suffix}`));

/** Reports whether each method of object has its source in one of texts. */
function hasOwnMethods(object, texts) {
  const methods = Object.values(Object.getOwnPropertyDescriptors(object)).filter(({ value }) => typeof value === "function");
  return methods.every(({ value }) => texts.some((text) => text.includes(Function.prototype.toString.call(value))));
}

/** Makes two requests on each connection. Those of node:https verify the certificate, and resume no session. */
function listHTTPRequests(url, ca, closers) {
  const { Agent, request } = require(`node:${new URL(url).protocol.slice(0, -1)}`);
  const agent = new Agent({ keepAlive: true, maxCachedSessions: 0, ca });
  closers.push(() => agent.destroy());
  const send = async (connection) => {
    const [response] = await once(request(url, { agent, method: "POST", headers: { ...JSON_HEADERS, connection } }).setTimeout(0).end(BODY), "response");
    return JSON.parse(Buffer.concat(await response.toArray()));
  };
  return [() => send("keep-alive"), () => send("close")];
}

/** What signers and bundled clients use beside HTTP. */
function listDigestRequests() {
  const { createHash, createHmac } = require("node:crypto");
  return [async () => createHmac("sha256", createHash("sha256").update(new TextEncoder().encode(BODY)).digest()).update(BODY).digest("hex")];
}

/** The SDK caches its configuration files for the process, even missing ones, and a handler may yet write them. */
async function runWithoutAWSFiles(step) {
  const originals = AWS_FILE_VARIABLES.map((name) => [name, process.env[name]]);
  AWS_FILE_VARIABLES.forEach((name) => (process.env[name] = ABSENT_PATH));
  try {
    return await step();
  } finally {
    for (const [name, value] of originals.filter(([key]) => process.env[key] === ABSENT_PATH)) {
      void (value === undefined ? delete process.env[name] : (process.env[name] = value));
    }
  }
}

async function listAWSRequests(endpoint, closers) {
  const services = Object.entries(AWS_COMMANDS).flatMap(([packageName, command]) =>
    findModules(`@aws-sdk/client-${packageName}/dist-cjs/index.js`).map(({ exports }) => [exports, ...command]),
  );
  if (services.length > 0) {
    await waitForIO(); // the function's own requests must find their files
  }
  return services.map(([exports, service, command, input]) => {
    const credentials = { accessKeyId: "unused", secretAccessKey: "unused" };
    const options = { endpoint, credentials, region: "us-east-1", defaultsMode: "legacy", maxAttempts: 1, forcePathStyle: true, useQueueUrlAsEndpoint: false };
    let client, lastRequest;
    closers.push(async () => {
      client?.destroy();
      await lastRequest?.catch(() => {}); // one that the timeout has interrupted restores the variables when it ends
    });
    const sendRequest = () => (client ??= new exports[`${service}Client`](options)).send(new exports[`${command}Command`](input));
    return () => (lastRequest = runWithoutAWSFiles(sendRequest));
  });
}

/** The constructor takes none of the defaults and interceptors that the function may have changed. */
function listAxiosRequests(baseURL, closers) {
  return findModules("axios/dist/node/axios.cjs").flatMap(({ exports: { Axios }, filename }) => {
    if (!hasOwnMethods(Axios.prototype, [readFileSync(filename, "utf8")])) {
      return [];
    }
    const httpAgent = new (require("node:http").Agent)({ keepAlive: true });
    const client = new Axios({ adapter: "http", baseURL, headers: JSON_HEADERS, httpAgent, proxy: false, timeout: 60_000, transformRequest: [], transformResponse: [] });
    closers.push(() => httpAgent.destroy());
    return async () => client.post("/items", BODY);
  });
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
    return async () => handler(structuredClone(event), {});
  });
}

/** Renders elements as the app router of Next.js does: to React's wire format, back, and to HTML. */
function listNextRequests() {
  return findModules("next/dist/compiled/next-server/app-page.runtime.prod.js").map(({ exports: { vendored } }) => async () => {
    const [server, client] = [vendored["react-rsc"], vendored["react-ssr"]];
    const { jsx } = server.ReactJsxRuntime;
    const Row = ({ index }) => jsx("tr", { className: "row", children: [jsx("td", { children: index }, "a"), jsx("td", { children: `a${index}` }, "b")] });
    const Table = async () => jsx("table", { children: jsx("tbody", { children: Array.from({ length: 50 }, (_, index) => jsx(Row, { index }, index)) }) });
    const head = jsx("head", { children: [jsx("meta", { charSet: "utf-8" }, "a"), jsx("script", { src: "/a.js", async: true }, "b")] }, "head");
    const page = jsx("html", { children: [head, jsx("body", { children: jsx(server.React.Suspense, { children: jsx(Table, {}) }) }, "body")] });
    const [wire, inlined] = server.ReactServerDOMWebpackServer.renderToReadableStream(page, {}).tee();
    const elements = await client.ReactServerDOMWebpackClient.createFromReadableStream(wire, { serverConsumerManifest: { moduleMap: {}, moduleLoading: null } });
    const html = await client.ReactDOMServer.renderToReadableStream(elements);
    const { TransformStream, WritableStream } = require("node:stream/web");
    const decoder = new TextDecoder();
    await Promise.all([html, inlined].map((stream) => stream.pipeThrough(new TransformStream({ transform: (chunk, output) => output.enqueue(chunk) }))
      .pipeTo(new WritableStream({ write: (chunk) => void decoder.decode(chunk, { stream: true }) }))));
  });
}

module.exports = { BODY, findModules, JSON_HEADERS, listAWSRequests, listAxiosRequests, listDigestRequests, listExpressRequests, listHTTPRequests, listNextRequests };
