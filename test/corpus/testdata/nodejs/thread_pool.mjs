// Continues a file handle, a compressor and a cipher, and uses the thread pool that served them.
import crypto from "node:crypto";
import fs from "node:fs/promises";
import { promisify } from "node:util";
import zlib from "node:zlib";

const source = await fs.open(new URL(import.meta.url));
const key = await promisify(crypto.scrypt)("password", "salt", 32);
const cipher = crypto.createCipheriv("aes-256-ctr", key, Buffer.alloc(16));
const gzip = zlib.createGzip();

export async function handler(step) {
  const { buffer } = await source.read(Buffer.alloc(40));
  await fs.appendFile("/tmp/log", cipher.update(buffer));
  gzip.write(buffer);
  await promisify(gzip.flush).call(gzip);
  const derived = await promisify(crypto.pbkdf2)(await fs.readFile("/tmp/log"), `${step}`, 100, 16, "sha512");
  return [gzip.read().toString("base64"), derived.toString("hex")];
}

await handler(-1);
