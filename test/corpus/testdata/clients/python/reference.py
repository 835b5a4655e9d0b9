"""Stands for AWS's Python runtime client, awslambdaric 4.2.3, which is published only on PyPI.

It uses simplejson with the settings of that client, and reports errors in the same fields.
"""

import decimal
import os
import sys
import traceback
import urllib.request
from typing import Any

import cases
import simplejson

BASE_URL = f"http://{os.environ['AWS_LAMBDA_RUNTIME_API']}/2018-06-01/runtime/invocation/"


def convert_decimal(value: object) -> object:
    if not isinstance(value, decimal.Decimal):
        return simplejson.JSONEncoder().default(value)
    return float("nan") if value.is_nan() else simplejson.RawJSON(str(value))


def encode(value: object) -> bytes:
    is_ascii = sys.version_info < (3, 12)
    return simplejson.dumps(
        value, use_decimal=False, allow_nan=True, ensure_ascii=is_ascii, default=convert_decimal
    ).encode()


def run_handler(request_id: str, body: bytes) -> tuple[str, bytes]:
    def report(error_type: str, message: str, frames: list[Any]) -> tuple[str, bytes]:
        stack = traceback.format_list([tuple(frame) for frame in frames])
        fields = {"errorMessage": message, "errorType": error_type, "requestId": request_id, "stackTrace": stack}
        return "error", encode(fields)

    try:
        event = simplejson.loads(body)
    except Exception as error:
        return report("Runtime.UnmarshalError", f"Unable to unmarshal input: {error}", [])
    try:
        result = cases.handler(event, None)
    except Exception as error:
        return report(type(error).__name__, str(error), traceback.extract_tb(error.__traceback__)[1:])
    try:
        return "response", result if isinstance(result, bytes) else encode(result)
    except Exception as error:
        return report("Runtime.MarshalError", f"Unable to marshal response: {error}", [])


def serve() -> None:
    while True:
        with urllib.request.urlopen(BASE_URL + "next") as reply:
            request_id, body = reply.headers["Lambda-Runtime-Aws-Request-Id"], reply.read()
        action, result = run_handler(request_id, body)
        urllib.request.urlopen(f"{BASE_URL}{request_id}/{action}", result).close()
