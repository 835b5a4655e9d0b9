"""Log output in Lambda's formats, selected by AWS_LAMBDA_LOG_FORMAT and AWS_LAMBDA_LOG_LEVEL."""

from __future__ import annotations

import io
import json
import logging
import os
import sys
import time
import traceback
from collections.abc import Callable
from typing import Any

_TEXT_FORMAT = "[%(levelname)s]\t%(asctime)s.%(msecs)03dZ\t%(aws_request_id)s\t%(message)s"
_JSON_TIME_FORMAT = "%Y-%m-%dT%H:%M:%SZ"
# Any other attribute of a record comes from the extra argument.
_RECORD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "aws_request_id", "tenant_id"} - {"taskName"}

_is_json_format = os.environ.get("AWS_LAMBDA_LOG_FORMAT", "").upper() == "JSON"
_format_json = json.JSONEncoder(ensure_ascii=False, default=str).encode


class JsonFormatter(logging.Formatter):
    """Writes a record as one JSON object. A dict as the message keeps its structure."""

    def format(self, record: logging.LogRecord) -> str:
        """Return the record's line."""
        fields: dict[str, Any] = {
            "timestamp": self.formatTime(record, _JSON_TIME_FORMAT),
            "level": logging.getLevelName(min(max(record.levelno, 0), logging.CRITICAL) // 10 * 10),
            "message": record.msg if isinstance(record.msg, dict) and not record.args else record.getMessage(),
            "logger": record.name,
            "requestId": getattr(record, "aws_request_id", None),
        }
        if record.exc_info and record.exc_info[0]:
            error_class, error, frames = record.exc_info
            fields["stackTrace"] = traceback.format_tb(frames)
            fields["errorType"], fields["errorMessage"] = error_class.__name__, str(error)
            fields["location"] = f"{record.pathname}:{record.funcName}:{record.lineno}"
        for name, value in vars(record).items():
            if name not in _RECORD_ATTRIBUTES:
                fields.setdefault(name, value)
        return _format_json({name: value for name, value in fields.items() if value is not None})


def configure_logging(get_request_id: Callable[[], str]) -> None:
    """Install Lambda's root log handler, and lose no line when the process is killed."""

    def add_request_id(record: logging.LogRecord) -> bool:
        record.aws_request_id, record.tenant_id = get_request_id(), None
        return True

    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True, errors="backslashreplace")
    logging.Formatter.converter = time.gmtime
    handler = logging.StreamHandler(sys.stdout)
    handler.setFormatter(JsonFormatter() if _is_json_format else logging.Formatter(_TEXT_FORMAT, "%Y-%m-%dT%H:%M:%S"))
    handler.addFilter(add_request_id)
    logging.getLogger().addHandler(handler)
    level_name = os.environ.get("AWS_LAMBDA_LOG_LEVEL", "").upper()
    level = logging.getLevelName("DEBUG" if level_name == "TRACE" else level_name)
    if isinstance(level, int):
        logging.getLogger().setLevel(level)


def log_error(error_object: dict[str, Any]) -> None:
    """Log a Lambda error object."""
    if _is_json_format:
        timestamp = time.strftime(_JSON_TIME_FORMAT, time.gmtime())
        text = _format_json({"timestamp": timestamp, "level": "ERROR", **error_object}) + "\n"
    else:
        summary = ": ".join(filter(None, (error_object["errorType"], error_object["errorMessage"])))
        text = f"[ERROR] {summary}\nTraceback (most recent call last):\n{''.join(error_object['stackTrace'])}"
    flush_output()
    # The function may have closed or replaced sys.stdout and sys.stderr.
    with open(1, "w", encoding="utf-8", errors="backslashreplace", closefd=False) as output:
        output.write(text)


def flush_output() -> None:
    """Flush sys.stdout and sys.stderr, unless the function has closed or removed them."""
    for stream in (sys.stdout, sys.stderr):
        try:  # noqa: SIM105 (contextlib.suppress would add page faults to every start)
            stream.flush()
        except (AttributeError, OSError, ValueError):
            pass
