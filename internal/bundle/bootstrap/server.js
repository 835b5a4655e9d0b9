// Takes the snapshot of an HTTP server, which has no bootstrap, when the host has seen it listen.
"use strict";

const net = require("node:net");

const { connect, formatPost, RESTORE_NEXT } = require("./client.js");
const { closeIdleConnections, runPendingCallbacks } = require("./connections.js");
const { prepareSnapshot, reseed } = require("./reseed.js");
const hooks = require("./snapshot-restore.js");

const LISTENING_POLL = "GET /2018-06-01/runtime/server/listening HTTP/1.1\r\n\r\n";

async function runInOrder(steps) {
  for (const step of steps) {
    await step();
  }
}

/** Returns in each copy, which gets no request until then. */
async function takeSnapshot(address) {
  const client = await connect(address);
  await runInOrder(hooks.beforeSnapshotHooks);
  const reconnects = await closeIdleConnections();
  prepareSnapshot(client);
  client.send(RESTORE_NEXT);
  client.receiveReply();
  reseed();
  await runPendingCallbacks();
  await runInOrder([...reconnects, ...hooks.afterRestoreHooks]);
  client.send(formatPost("/server/ready", ""));
  client.receiveReply();
  client.close();
}

function watchForListening() {
  const address = process.env.AWS_LAMBDA_RUNTIME_API;
  const [host, port] = address.split(":");
  // The host recognizes this preload by the connection. Only a lookup that answers at once opens it before the server's port.
  const lookup = (_name, _options, callback) => callback(null, host, 4);
  const socket = net.connect({ host: "runtime-api", port: Number(port), lookup, autoSelectFamily: false }).unref();
  socket.write(LISTENING_POLL);
  socket.once("data", () => {
    socket.destroy();
    takeSnapshot(address).catch((error) => {
      console.error(error);
      process.exit(1);
    });
  });
}

module.exports = { watchForListening };
