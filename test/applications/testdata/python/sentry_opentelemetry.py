import os

import sentry_sdk
from opentelemetry.sdk.trace import TracerProvider

sentry_sdk.init(dsn=os.environ["SENTRY_DSN"], traces_sample_rate=1.0, auto_enabling_integrations=False)
tracer = TracerProvider().get_tracer("shop")


def handler(event: dict, context: object) -> dict:
    with sentry_sdk.start_transaction(name="order") as transaction, tracer.start_as_current_span("hold") as span:
        unique = [transaction.trace_id, hex(span.get_span_context().trace_id), sentry_sdk.capture_message("held")]
    return {"equal": transaction.sampled, "unique": unique}
