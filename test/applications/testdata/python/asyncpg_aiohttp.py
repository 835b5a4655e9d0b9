import asyncio
import os

import aiohttp
import asyncpg

loop = asyncio.new_event_loop()
asyncio.set_event_loop(loop)
pool = loop.run_until_complete(asyncpg.create_pool(os.environ["DATABASE_URL"], min_size=1))


async def read_seat() -> dict:
    price, backend = await pool.fetchrow("SELECT price, pg_backend_pid() FROM seats WHERE id = 7")
    async with aiohttp.request("GET", os.environ["SETTINGS_URL"]) as response:
        return {"equal": [price, await response.json()], "unique": [backend]}


def handler(event: dict, context: object) -> dict:
    return loop.run_until_complete(read_seat())
