import Redis from "ioredis";

const cache = new Redis(process.env.REDIS_URL);
const records = [];
for (const key of (await cache.keys("catalog:*")).sort()) {
  records.push(await cache.get(key));
}

export const handler = async () => ({ equal: [records.length, records.at(-1).slice(-32), await cache.get("show")] });
