import Redis from "ioredis";
import pino from "pino";

const cache = new Redis(process.env.REDIS_URL);
pino().info("started");

export const handler = async () => ({ equal: await cache.get("show"), unique: [await cache.client("ID")] });
