"""Processes the .pth files of a package and its layers, as Lambda does."""

from __future__ import annotations

import functools
import os
import site
import sys

_TEXT_PREFIX_BYTES = 4096


@functools.cache  # a server's Python can have several site directories, each of which calls this
def process_path_files(*package_directories: str) -> None:
    """Process those of package_directories and of the layers, if they are in sys.path."""
    layer_directories = [f"/opt/python/lib/python3.{sys.version_info.minor}/site-packages", "/opt/python"]
    for directory in (*package_directories, *layer_directories):
        for name in sorted(os.listdir(directory)) if directory in sys.path and os.path.isdir(directory) else ():
            if name.endswith(".pth") and os.path.isfile(path := os.path.join(directory, name)):
                with open(path, "rb") as file:
                    is_text = b"\0" not in file.read(_TEXT_PREFIX_BYTES)  # PyTorch's weights have the same extension
                if is_text:
                    site.addpackage(directory, name, set(sys.path))
