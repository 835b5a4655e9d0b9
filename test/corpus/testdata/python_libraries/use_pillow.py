"""Transforms and encodes an image that was drawn before the snapshot."""

import io
import zlib
from typing import Any

from PIL import Image, ImageFilter

FRACTAL = Image.effect_mandelbrot((400, 400), (-2, -1.5, 1, 1.5), 50).convert("RGB")


def handler(step: int, _context: Any) -> Any:
    output = io.BytesIO()
    FRACTAL.rotate(step * 20).filter(ImageFilter.GaussianBlur(2)).save(output, ("PNG", "JPEG")[step % 2])
    return zlib.crc32(Image.open(output).tobytes())
