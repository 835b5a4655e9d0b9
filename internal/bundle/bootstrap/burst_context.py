"""The context object that a handler receives, as on AWS Lambda."""

from __future__ import annotations

import os
import sys
import time
from typing import Any

from burst_client import get_header
from burst_json import decode_json

_FUNCTION_FIELDS = {
    "log_group_name": os.environ.get("AWS_LAMBDA_LOG_GROUP_NAME"),
    "log_stream_name": os.environ.get("AWS_LAMBDA_LOG_STREAM_NAME"),
    "function_name": os.environ.get("AWS_LAMBDA_FUNCTION_NAME"),
    "memory_limit_in_mb": os.environ.get("AWS_LAMBDA_FUNCTION_MEMORY_SIZE"),
    "function_version": os.environ.get("AWS_LAMBDA_FUNCTION_VERSION"),
}


def _format_fields(owner: object, names: tuple[str, ...]) -> str:
    fields = ",".join(f"{name}={getattr(owner, name)}" for name in names)
    return f"{type(owner).__name__}([{fields}])"


class _Record:
    """Has an attribute for each slot, which is None unless fields has it."""

    __slots__: tuple[str, ...] = ()

    def __init__(self, fields: dict[str, Any]) -> None:
        for name in self.__slots__:
            setattr(self, name, fields.get(name))

    def __repr__(self) -> str:
        return _format_fields(self, self.__slots__)


class CognitoIdentity(_Record):
    """The caller's identity, whose fields are always None."""

    __slots__ = ("cognito_identity_id", "cognito_identity_pool_id")


class Client(_Record):
    """The mobile application that called."""

    __slots__ = ("installation_id", "app_title", "app_version_name", "app_version_code", "app_package_name")  # noqa: RUF023


class ClientContext(_Record):
    """The caller's X-Amz-Client-Context."""

    __slots__ = ("custom", "env", "client")  # noqa: RUF023 (the order of Lambda's repr)


class LambdaContext:
    """Describes one invocation. head is the head of the reply that carried its event."""

    def __init__(self, request_id: str, head: bytes) -> None:
        self.aws_request_id = request_id
        vars(self).update(_FUNCTION_FIELDS)
        self.invoked_function_arn = get_header(head, b"\r\nLambda-Runtime-Invoked-Function-Arn: ").decode()
        self.tenant_id = None
        self._w3c_fields: dict[str, str] = {}
        self.client_context: ClientContext | None = None
        self.identity = CognitoIdentity({})
        self._epoch_deadline_time_in_ms = int(get_header(head, b"\r\nLambda-Runtime-Deadline-Ms: "))
        client_context = get_header(head, b"\r\nLambda-Runtime-Client-Context: ")
        if client_context and (fields := decode_json(client_context)) is not None:
            self._set_client_context(fields)

    def _set_client_context(self, fields: dict[str, Any]) -> None:
        if fields.get("client") is not None:
            fields["client"] = Client(fields["client"])
        self.client_context = ClientContext(fields)
        if isinstance(trace := fields.get("w3c"), dict):
            names = ("traceparent", "tracestate", "baggage")
            self._w3c_fields = {name: trace[name] for name in names if isinstance(trace.get(name), str)}

    def get_remaining_time_in_millis(self) -> int:
        """Return the time until the invocation's timeout."""
        return max(self._epoch_deadline_time_in_ms - int(time.time() * 1000), 0)

    def w3c(self) -> dict[str, str]:
        """Return the W3C trace context that the client context carried."""
        return dict(self._w3c_fields)

    def log(self, msg: object) -> None:
        """Write msg to the function's log."""
        sys.stdout.write(str(msg))

    def __repr__(self) -> str:
        names = ("aws_request_id", *_FUNCTION_FIELDS, "invoked_function_arn", "client_context", "identity", "tenant_id")
        return _format_fields(self, names)
