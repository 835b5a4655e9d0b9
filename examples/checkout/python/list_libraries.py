"""Prints the installed packages that importing the module in the first argument loads."""

import importlib
import sys
import sysconfig
from pathlib import Path

importlib.import_module(sys.argv[1])
site_packages = Path(sysconfig.get_path("purelib"))
paths = [Path(getattr(module, "__file__", None) or "/") for module in list(sys.modules.values())]
for name in sorted({path.relative_to(site_packages).parts[0] for path in paths if path.is_relative_to(site_packages)}):
    print(site_packages / name)
    # Libraries read their own versions from their metadata.
    for metadata in site_packages.glob(f"{name}-*.dist-info"):
        print(metadata)
