# One function's waiting retries got all others refused for space

**Found by** an independent tester (a model) of the core.

**How it showed.** A function had returned results of 5 MB, and then 1,300 of its events waited for their retries. Another
function got 429 for 40 of 40 requests, with 8.2 of 8.4 GB free.

**Cause.** A store expected a large result from every invocation in a leader's table, also from those that wait for hours.
It took the sum from the room of all functions, and charged it to the share of none, so the function that caused it never stopped first.

**Fix.** Waiting retries, suspended callers and records of the backlog expect nothing. A retry instead checks the space before it
asks for a slot, as a record of the backlog does. The stores exchange the remaining estimate by function. It stops that function's
arrivals at 16 times the room, and the starts from its queue at 32 times.

It does not stop the function's calls: those of a recursive function would wait for the results that are expected from their own callers.
Queued calls still count, because nothing checks the space for them again.

**Tests.** `TestWaitingInvocationsTakeNoSpaceUntilTheyStart` and `TestExpectedResultsCountInTheirFunctionsShare`.

**Cost.** `StoreSpace` has a new field, which is not stored. The estimate of a store of the previous release is still charged to no function.
The runs that start within one exchange of the stores' reports can exceed the share.
