"""Depends on signal handlers, a mask and a timer that were set before the snapshot."""

import os
import signal
import time
from typing import Any

RECEIVED: list[int] = []
for number in (signal.SIGUSR1, signal.SIGUSR2, signal.SIGALRM):
    signal.signal(number, lambda number, _frame: RECEIVED.append(number))
signal.signal(signal.SIGHUP, signal.SIG_IGN)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
signal.raise_signal(signal.SIGUSR2)
signal.setitimer(signal.ITIMER_REAL, 3600)


def handler(step: int, _context: Any) -> Any:
    pending = sorted(signal.sigpending())
    os.kill(os.getpid(), signal.SIGHUP)
    signal.raise_signal(signal.SIGUSR1)
    if step == 1:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR2])
    remaining_seconds, _ = signal.setitimer(signal.ITIMER_REAL, 0.001)
    while RECEIVED.count(signal.SIGALRM) <= step:
        time.sleep(0.001)
    return [pending, RECEIVED, remaining_seconds > 3000]
