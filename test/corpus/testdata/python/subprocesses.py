"""Starts a shell pipeline, an interpreter and forked workers that read inherited state."""

import multiprocessing
import subprocess
import sys
from typing import Any

TABLE = list(range(100_000))


def sum_stride(stride: int) -> int:
    return sum(TABLE[::stride])


def handler(step: int, _context: Any) -> Any:
    TABLE[0] += step
    with multiprocessing.get_context("fork").Pool(2) as pool:
        sums = pool.map(sum_stride, range(1, 5))
    shell_output = subprocess.getstatusoutput(f"echo step {step} | tr a-z A-Z; exit {step}")
    return [sums, shell_output, subprocess.check_output([sys.executable, "-c", f"print({step} * 2)"], text=True)]
