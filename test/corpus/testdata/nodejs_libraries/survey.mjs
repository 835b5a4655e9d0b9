// Draws from the common ID, token and crypto libraries, at import too. Timestamps are cut from the values.
import { ed25519 } from "@noble/curves/ed25519";
import { createId } from "@paralleldrive/cuid2";
import { getCurrentScope } from "@sentry/core";
import bcrypt from "bcryptjs";
import { ObjectId } from "bson";
import { ObjectId as ObjectId4 } from "bson4";
import { ObjectId as ObjectId6 } from "bson6";
import CryptoJS from "crypto-js";
import cuid from "cuid";
import { hexoid } from "hexoid";
import hyperid from "hyperid";
import { EncryptJWT } from "jose";
import KSUID from "ksuid";
import { customAlphabet, nanoid } from "nanoid";
import { nanoid as nanoid3 } from "nanoid3";
import forge from "node-forge";
import * as shortUUID from "short-uuid";
import nacl from "tweetnacl";
import { uid } from "uid";
import { uid as secureUID } from "uid/secure";
import { monotonicFactory, ulid } from "ulid";
import * as uuid from "uuid";
import * as uuid8 from "uuid8";

const generators = {
  "@noble/curves": () => ed25519.utils.randomPrivateKey(),
  "@sentry/core": () => getCurrentScope().getPropagationContext().traceId,
  bcryptjs: () => bcrypt.genSaltSync(),
  "bson 4": () => new ObjectId4().toHexString().slice(8),
  "bson 6": () => new ObjectId6().toHexString().slice(8),
  "bson 7": () => new ObjectId().toHexString().slice(8),
  "crypto-js": () => CryptoJS.lib.WordArray.random(16).toString(),
  cuid: () => cuid().slice(9),
  cuid2: createId,
  hexoid: hexoid(),
  "hexoid, second instance": hexoid(),
  hyperid: hyperid(),
  jose: () => new EncryptJWT({}).setProtectedHeader({ alg: "dir", enc: "A256GCM" }).encrypt(new Uint8Array(32)),
  ksuid: () => KSUID.randomSync().payload,
  "nanoid 3": () => nanoid3(),
  "nanoid 5": () => nanoid(),
  "nanoid 5 with an alphabet": customAlphabet("0123456789", 16),
  "node-forge": () => forge.util.bytesToHex(forge.random.getBytesSync(16)),
  "short-uuid": () => shortUUID.generate(),
  tweetnacl: () => nacl.box.keyPair().secretKey,
  uid: () => uid(16),
  "uid/secure": () => secureUID(16),
  ulid: () => ulid().slice(10),
  "ulid, monotonic": ((next) => () => next().slice(10))(monotonicFactory()),
  "uuid 8 v4": () => uuid8.v4(),
  "uuid 8 v1": () => uuid8.v1().slice(19),
  "uuid 11 v4": () => uuid.v4(),
  "uuid 11 v7": () => uuid.v7().slice(14),
  "uuid 11 v1": () => uuid.v1().slice(19),
  "uuid 11 v6": () => uuid.v6().slice(19),
};

export async function handler() {
  return Object.fromEntries(await Promise.all(Object.entries(generators).map(async ([name, generate]) => [name, await generate()])));
}

handler();
