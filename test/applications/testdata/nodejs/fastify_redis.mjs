import { randomUUID } from "node:crypto";
import Fastify from "fastify";
import { createClient } from "redis";

const cache = await createClient({ url: process.env.REDIS_URL }).connect();
const app = Fastify({ logger: true });
app.get("/seats/:id", async () => ({ equal: await cache.get("show"), unique: [randomUUID(), await cache.clientId()] }));
await app.ready();

export const handler = async (event) => (await app.inject(event.rawPath)).json();
