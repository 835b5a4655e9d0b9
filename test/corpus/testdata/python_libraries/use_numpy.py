"""Runs BLAS, LAPACK and FFT kernels on arrays that were built before the snapshot."""

from typing import Any

import numpy

MATRIX = numpy.random.default_rng(1).random((300, 300))
ARRAYS = [numpy.ones(1_000_000) for _ in range(8)]


def handler(step: int, _context: Any) -> Any:
    ARRAYS.pop()
    ARRAYS[0].resize(len(ARRAYS[0]) + 100_000, refcheck=False)
    MATRIX[step] = numpy.linalg.solve(MATRIX @ MATRIX.T, numpy.abs(numpy.fft.fft(MATRIX[step])))
    return [float(numpy.sin(MATRIX).sum()).hex(), ARRAYS[0].sum(), int(numpy.count_nonzero(numpy.zeros(1_000_000)))]
