// Renews the generators of a provided script, which has no bootstrap, around its first poll.
"use strict";

const { once } = require("node:events");
const net = require("node:net");

const { connect, INVOCATION_NEXT, readBlocking, RESTORE_NEXT } = require("./client.js");
const { closeIdleHTTPSockets } = require("./connections.js");
const { prepareSnapshot, reseed } = require("./reseed.js");

const POLL_PREFIXES = [INVOCATION_NEXT, RESTORE_NEXT].map((request) => request.slice(0, request.indexOf("HTTP/")));
const MAX_PREFIX_LENGTH = 64;

function isPoll(chunks) {
  return POLL_PREFIXES.some((prefix) => String(chunks[0].slice(0, MAX_PREFIX_LENGTH)).startsWith(prefix)) && chunks.join("").endsWith("\r\n\r\n");
}

/** No callback runs between the report and the first byte of the reply on socket, which arrives in a copy. */
async function sendFirstPoll(socket, writePoll) {
  if (socket.connecting) {
    await once(socket, "connect");
  }
  closeIdleHTTPSockets();
  const client = await connect(process.env.AWS_LAMBDA_RUNTIME_API);
  prepareSnapshot(client);
  client.close();
  socket._handle.setBlocking(true);
  writePoll();
  const firstByte = Buffer.alloc(1);
  readBlocking(socket._handle.fd, firstByte, 0);
  socket._handle.setBlocking(false);
  reseed();
  socket.push = (chunk) => {
    delete socket.push;
    return socket.push(chunk && Buffer.concat([firstByte, chunk]));
  };
}

function watchForPoll() {
  const { prototype } = net.Socket;
  const originals = { _write: prototype._write, _writev: prototype._writev };
  for (const [name, original] of Object.entries(originals)) {
    prototype[name] = function (...args) {
      if (isPoll(name === "_write" ? [args[0]] : args[0].map(({ chunk }) => chunk))) {
        Object.assign(prototype, originals);
        sendFirstPoll(this, () => original.apply(this, args));
      } else {
        original.apply(this, args);
      }
    };
  }
}

module.exports = { watchForPoll };
