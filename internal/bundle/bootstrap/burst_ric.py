"""The names of AWS's runtime interface client that error reporters patch.

Sentry's AwsLambdaIntegration finds them in __main__. It wraps the handler in handle_event_request, and sends its
events from the client's methods. They take part in an invocation only once they have been patched.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

Handler = Callable[[Any, Any], Any]


class LambdaRuntimeClient:
    """Its methods are called before the bootstrap posts the same outcome."""

    def post_init_error(self, error_object: str) -> None:
        """Exist to be patched. An error of initialization fails the deploy, which shows it."""

    def post_invocation_result(self, request_id: str, result: object) -> None:
        """Do nothing."""

    def post_invocation_error(self, request_id: str, error: Exception) -> None:
        """Do nothing."""


def handle_event_request(client: LambdaRuntimeClient, handler: Handler, event: object, context: Any) -> Any:
    """Return the handler's result."""
    try:
        result = handler(event, context)
    except Exception as error:
        client.post_invocation_error(context.aws_request_id, error)
        raise
    client.post_invocation_result(context.aws_request_id, result)
    return result


_original = handle_event_request


def apply_patches(handler: Handler) -> Handler:
    """Return handler itself unless handle_event_request has been replaced."""
    if handle_event_request is _original:
        return handler
    return lambda event, context: handle_event_request(LambdaRuntimeClient(), handler, event, context)
