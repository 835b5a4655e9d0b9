"""Wakes threads that were blocked in different ways at the snapshot."""

import os
import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

POOL = ThreadPoolExecutor(4)
list(POOL.map(time.sleep, [0.01] * 4))
READ_END, WRITE_END = os.pipe()
REPLIES: queue.Queue[int] = queue.Queue()
TICKED = threading.Event()


def accumulate() -> None:
    local = threading.local()
    local.total = 100
    while True:
        local.total += os.read(READ_END, 1)[0]
        REPLIES.put(local.total)


def tick() -> None:
    while True:
        time.sleep(0.005)
        TICKED.set()


for target in (accumulate, tick):
    threading.Thread(target=target, daemon=True).start()


def handler(step: int, _context: Any) -> Any:
    os.write(WRITE_END, bytes([step]))
    TICKED.clear()
    return [REPLIES.get(), sum(POOL.map(lambda value: value**step, range(100))), TICKED.wait(60)]
