"""Runs modules of CPython's regression suite, which are imported before the snapshot."""

import gc
import io
import os
import unittest
from typing import Any

os.chdir("/tmp")
SUITES = [unittest.defaultTestLoader.loadTestsFromName(f"test.{name}") for name in os.environ["MODULES"].split()]


def handler(_step: int, _context: Any) -> Any:
    gc.unfreeze()  # some tests count frozen objects
    result = unittest.TextTestRunner(io.StringIO()).run(unittest.TestSuite(SUITES))
    failures = {test.id(): report.splitlines()[-1] for test, report in result.failures + result.errors}
    return {"run_count": result.testsRun, "skip_count": len(result.skipped), "failures": failures}
