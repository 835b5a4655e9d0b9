// A Runtime API client on one blocking connection.
//
// While it waits for an event the event loop does not run, so timers and I/O
// are frozen between invocations, as on AWS Lambda. It speaks only the HTTP that
// our server sends, because every page that a restored copy touches costs a fault.
"use strict";

const { once } = require("node:events");
const { readSync, writeSync } = require("node:fs");
const net = require("node:net");

const PREFIX = "/2018-06-01/runtime";
const BUFFER_BYTES = 16 * 1024;

const RESTORE_NEXT = `GET ${PREFIX}/restore/next HTTP/1.1\r\n\r\n`;
const PRIME_NEXT = `GET ${PREFIX}/init/prime HTTP/1.1\r\n\r\n`;
const INVOCATION_NEXT = `GET ${PREFIX}/invocation/next HTTP/1.1\r\n\r\n`;

/** Each of headers ends in a line break. */
function formatPost(path, body, headers = "") {
  return `POST ${PREFIX}${path} HTTP/1.1\r\n${headers}Content-Length: ${Buffer.byteLength(body)}\r\n\r\n${body}`;
}

/** Returns the value after marker, a line break and a header name, or undefined. */
function getHeader(head, marker) {
  const start = head.indexOf(marker);
  return start < 0 ? undefined : head.slice(start + marker.length, head.indexOf("\r\n", start + marker.length));
}

/** Reads into buffer from offset on, and returns the number of bytes. The process exits at the end of the stream. */
function readBlocking(descriptor, buffer, offset) {
  for (;;) {
    try {
      return readSync(descriptor, buffer, offset, buffer.length - offset, null) || process.exit(1);
    } catch (error) {
      if (error.code !== "EINTR") {
        throw error;
      }
    }
  }
}

class Client {
  #descriptor;
  #buffer = Buffer.allocUnsafeSlow(BUFFER_BYTES);
  #pendingBytes = 0;

  constructor(descriptor, close) {
    this.close = close;
    this.#descriptor = descriptor;
  }

  /** Sends one or more pipelined requests. */
  send(requests) {
    const sentBytes = writeSync(this.#descriptor, requests);
    if (sentBytes < Buffer.byteLength(requests)) {
      const encoded = Buffer.from(requests);
      for (let offset = sentBytes; offset < encoded.length; ) {
        offset += writeSync(this.#descriptor, encoded, offset);
      }
    }
  }

  /** Returns the head, with its last line break, and the body of the next reply, and whether both are UTF-8. */
  receiveReply() {
    let buffer = this.#buffer;
    let filledBytes = this.#pendingBytes;
    let headBytes;
    while ((headBytes = buffer.latin1Slice(0, filledBytes).indexOf("\r\n\r\n")) < 0) {
      if (filledBytes === buffer.length) {
        buffer = Buffer.concat([buffer], 2 * buffer.length);
      }
      filledBytes += readBlocking(this.#descriptor, buffer, filledBytes);
    }
    const head = buffer.utf8Slice(0, headBytes + 2);
    const replyBytes = headBytes + 4 + Number(getHeader(head, "\r\nContent-Length: "));
    if (replyBytes > buffer.length) {
      buffer = Buffer.concat([buffer], replyBytes);
    }
    while (filledBytes < replyBytes) {
      filledBytes += readBlocking(this.#descriptor, buffer, filledBytes);
    }
    const body = buffer.utf8Slice(headBytes + 4, replyBytes);
    // Decoding replaces an invalid sequence by U+FFFD, which valid text may contain too.
    const isValidUTF8 =
      !(head.includes("\ufffd") || body.includes("\ufffd")) || Buffer.from(`${head}\r\n${body}`).equals(buffer.subarray(0, replyBytes));
    this.#pendingBytes = filledBytes - replyBytes;
    if (this.#pendingBytes > 0) {
      buffer.copyWithin(0, replyBytes, filledBytes);
      this.#buffer = buffer;
    }
    return { head, body, isValidUTF8 };
  }

  /** Returns the status of the reply, or throws if the host refuses value. */
  postJSON(path, value) {
    this.send(formatPost(path, JSON.stringify(value)));
    const { head, body } = this.receiveReply();
    if (!head.startsWith("HTTP/1.1 2")) {
      throw new Error(`the host has refused POST ${path}: ${body}`);
    }
    return Number(head.split(" ")[1]);
  }
}

/** Connects to address, HOST:PORT, and takes the socket out of the event loop. */
async function connect(address) {
  const [host, port] = address.split(":");
  const socket = net.connect({ host, port: Number(port), noDelay: true }).pause();
  await once(socket, "connect");
  socket.unref()._handle.setBlocking(true);
  return new Client(socket._handle.fd, () => socket.destroy());
}

module.exports = { Client, connect, formatPost, getHeader, INVOCATION_NEXT, readBlocking, PRIME_NEXT, RESTORE_NEXT };
