"""The smallest function: it greets the event's name."""

from typing import Any


def handler(event: dict[str, Any], context: Any) -> dict[str, str]:
    return {"greeting": f"Hello, {event.get('name', 'world')}!", "invocation": context.aws_request_id}
