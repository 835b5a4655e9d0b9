"""Runs app.handler once in a plain process, and writes its result and the installed packages that it has imported."""

import importlib
import json
import sys
import sysconfig
from pathlib import Path

sys.path.insert(0, ".")
result = importlib.import_module("app").handler(json.loads(sys.argv[1]), None)
site_packages = Path(sysconfig.get_path("purelib"))
files = [Path(vars(module).get("__file__") or "") for module in list(sys.modules.values())]
names = {file.relative_to(site_packages).parts[0] for file in files if file.is_relative_to(site_packages)}
names.update(path.name for path in site_packages.glob("*.dist-info"))
Path(sys.argv[2]).write_text(json.dumps({"result": result, "packages": [str(site_packages / name) for name in names]}))
