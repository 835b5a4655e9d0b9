# Exported logs lacked the trace ID of X-Amzn-Trace-Id

**Finder:** an independent tester (a model) of the clients.

**Symptom:** the OTLP records of a request with only `X-Amzn-Trace-Id` had no trace ID, although the docs promise the request's.

**Cause:** the exporter read only `traceparent`.

**Fix:** without a valid `traceparent`, the trace ID is the 32 digits of the header's `Root`. A load balancer sends no `Parent`, so none is required.

**Test:** `TestRecordHasTheTraceIDOfEitherHeader`.
