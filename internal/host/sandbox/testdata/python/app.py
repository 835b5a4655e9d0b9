"""Runs the INIT variable at initialization, and each event as the handler's body."""

import os
import textwrap

exec(os.environ.get("INIT", ""))


def handler(event, context):
    if not event:
        return None
    exec("def run(context):\n" + textwrap.indent(event, " "), globals())
    return globals()["run"](context)
