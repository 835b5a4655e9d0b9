"""Runs the INIT variable at initialization, and each event as the handler's body."""

import os
import textwrap
from typing import Any

exec(os.environ.get("INIT", ""))


def handler(event: Any, context: Any) -> Any:
    if not event:
        return None
    exec("def run(context):\n" + textwrap.indent(event, " "), globals())
    return globals()["run"](context)
