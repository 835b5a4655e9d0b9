"""The context object that a handler receives, as on AWS Lambda."""

from __future__ import annotations

import json
import os
import sys
import time
from types import SimpleNamespace

from burst_client import get_header

_CLIENT_FIELDS = ("installation_id", "app_title", "app_version_name", "app_version_code", "app_package_name")


class LambdaContext:
    """Describes one invocation. head is the head of the reply that carried its event."""

    function_name = os.environ.get("AWS_LAMBDA_FUNCTION_NAME")
    function_version = os.environ.get("AWS_LAMBDA_FUNCTION_VERSION")
    memory_limit_in_mb = os.environ.get("AWS_LAMBDA_FUNCTION_MEMORY_SIZE")
    log_group_name = os.environ.get("AWS_LAMBDA_LOG_GROUP_NAME")
    log_stream_name = os.environ.get("AWS_LAMBDA_LOG_STREAM_NAME")
    identity = SimpleNamespace(cognito_identity_id=None, cognito_identity_pool_id=None)
    tenant_id = None

    def __init__(self, request_id: str, head: bytes) -> None:
        self.aws_request_id = request_id
        self.invoked_function_arn = get_header(head, b"\r\nLambda-Runtime-Invoked-Function-Arn: ").decode()
        self._epoch_deadline_time_in_ms = int(get_header(head, b"\r\nLambda-Runtime-Deadline-Ms: "))
        client_context = get_header(head, b"\r\nLambda-Runtime-Client-Context: ")
        self.client_context = _parse_client_context(client_context) if client_context else None

    def get_remaining_time_in_millis(self) -> int:
        """Return the time until the invocation's timeout."""
        return max(self._epoch_deadline_time_in_ms - int(time.time() * 1000), 0)

    def log(self, message: object) -> None:
        """Write message to the function's log."""
        sys.stdout.write(str(message))


def _parse_client_context(text: bytes) -> SimpleNamespace:
    fields = json.loads(text)
    client = fields.get("client")
    if client is not None:
        client = SimpleNamespace(**{name: client.get(name) for name in _CLIENT_FIELDS})
    return SimpleNamespace(custom=fields.get("custom"), env=fields.get("env"), client=client)
