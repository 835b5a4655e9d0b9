"""Resumes an asyncio loop that has a suspended task and a pending timer."""

import asyncio
from typing import Any

LOOP = asyncio.new_event_loop()
asyncio.set_event_loop(LOOP)
REQUESTS: asyncio.Queue[tuple[int, asyncio.Future[int]]] = asyncio.Queue()


async def accumulate() -> None:
    total = 0
    while True:
        value, reply = await REQUESTS.get()
        await asyncio.sleep(0.002)
        total += await LOOP.run_in_executor(None, pow, value, 3)
        reply.set_result(total)


TASK = LOOP.create_task(accumulate())
DISTANT_TIMER = LOOP.call_later(3600, TASK.cancel)


def handler(step: int, _context: Any) -> Any:
    reply = LOOP.create_future()
    REQUESTS.put_nowait((step, reply))
    return LOOP.run_until_complete(reply)


handler(7, None)
