# An unread answer held its call's share of the payload budget

An independent tester (a model) of the clients found it at 46abffe. boto3's `invoke` returns at the headers, and a usual fan-out reads all `Payload` streams after its last call. With 20 calls of 1.5 MB,
such a handler hung and saved `Sandbox.Timeout` without any fault: 6 of 6 runs of three sizes, against 2 of 6 at 21284de, whose larger socket buffers took most answers whole.

A call kept its share of the run's 24 MiB until the last byte of its answer was written. That write waited for the handler, which waited for a share for its next call.

No submit follows the first byte of an answer, so the call now drops its payload and its share there, where it already stopped counting as open. A blocked answer holds one part of a result, as it always could
with a small payload. The fix adds no work to a call.

`TestUnreadAnswerHoldsNoPayloadBudget` stops at the fifth call without the fix.
