// Gives each restored copy its own state for the default random generators.
// It must be loaded before the function, which may keep references to them.
"use strict";

const crypto = require("node:crypto");

const reseedOpenSSL = require("./reseed_openssl.node");

// Node.js draws this many values for crypto.randomInt at a time.
const RANDOM_INT_CACHE_SIZE = 1024;
const UNCACHED = { disableEntropyCache: true };

const { randomFillSync, randomInt, randomUUID } = crypto;
const state = new Int32Array(4);
let isStateSeeded = false;
let isRandomIntCacheShared = false;

/** Returns the next output of xoshiro128**. */
function generateInt32() {
  const scaled = Math.imul(state[1], 5);
  const output = Math.imul((scaled << 7) | (scaled >>> 25), 9);
  const shifted = state[1] << 9;
  state[2] ^= state[0];
  state[3] ^= state[1];
  state[1] ^= state[2];
  state[0] ^= state[3];
  state[2] ^= shifted;
  state[3] = (state[3] << 11) | (state[3] >>> 21);
  return output;
}

// V8's own generator cannot be reseeded, so this one replaces it.
Math.random = function random() {
  if (!isStateSeeded) {
    randomFillSync(state);
    isStateSeeded = true;
  }
  return ((generateInt32() >>> 5) * 2 ** 26 + (generateInt32() >>> 6)) / 2 ** 53;
};

crypto.randomUUID = () => randomUUID(UNCACHED);
Object.getPrototypeOf(crypto.webcrypto).randomUUID = crypto.randomUUID;

crypto.randomInt = (...args) => {
  if (isRandomIntCacheShared) {
    isRandomIntCacheShared = false;
    for (let index = 0; index < RANDOM_INT_CACHE_SIZE; index++) {
      randomInt(2);
    }
  }
  return randomInt(...args);
};

/** Reseeds OpenSSL now, and the generators that draw from it at their next use. */
function reseed() {
  reseedOpenSSL();
  isStateSeeded = false;
  isRandomIntCacheShared = true;
}

module.exports = { reseed };
