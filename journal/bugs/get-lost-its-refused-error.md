# The Go client's `Get` returned no `RefusedError` for a 503

Found by an independent tester (a model) of the fixes to the clients. With the store down, a program that polls for a result lost the error's type, ID and `RetryAfter`.

**Cause.** The loop that repeats a request began to decode temporary statuses itself, into a plain problem.

**Fix.** It decodes a 503 for an invocation as `Submit` does.

**Test.** `TestGetReturnsARefusedErrorFor503`.
