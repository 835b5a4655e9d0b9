// Renews the generators of a provided script, which has no bootstrap, around its first poll.
"use strict";

const { createHook } = require("node:async_hooks");
const { once } = require("node:events");
const net = require("node:net");

const { formatPost, INVOCATION_NEXT, RESTORE_NEXT } = require("./client.js");
const { isInCopy } = require("./generators.js");
const { prepareSnapshot, reportDraws, reseed } = require("./reseed.js");

const POLL_PREFIXES = [INVOCATION_NEXT, RESTORE_NEXT].map((request) => request.slice(0, request.indexOf("HTTP/")));
const MAX_PREFIX_LENGTH = 64;

const isPoll = (chunk) => POLL_PREFIXES.some((prefix) => String(chunk.slice(0, MAX_PREFIX_LENGTH)).startsWith(prefix));

async function postDraws() {
  const [host, port] = process.env.AWS_LAMBDA_RUNTIME_API.split(":");
  const socket = net.connect({ host, port: Number(port) });
  socket.write(formatPost("/init/entropy", reportDraws()));
  await once(socket, "data");
  await once(socket.destroy(), "close");
}

/** The reply to the poll on socket arrives in a copy. */
async function prepareForPoll(socket) {
  await postDraws();
  prepareSnapshot();
  // A copy runs its overdue timers before it reads the reply.
  const hook = createHook({ before: () => isInCopy() && finishRestore() }).enable();
  const finishRestore = () => {
    delete socket.push;
    hook.disable();
    reseed();
  };
  socket.push = (...args) => {
    finishRestore();
    return socket.push(...args);
  };
}

function watchForPoll() {
  const { prototype } = net.Socket;
  const originals = { _write: prototype._write, _writev: prototype._writev };
  for (const [name, original] of Object.entries(originals)) {
    prototype[name] = function (...args) {
      if (isPoll(name === "_write" ? args[0] : args[0][0].chunk)) {
        Object.assign(prototype, originals);
        prepareForPoll(this).then(() => original.apply(this, args));
      } else {
        original.apply(this, args);
      }
    };
  }
}

module.exports = { watchForPoll };
