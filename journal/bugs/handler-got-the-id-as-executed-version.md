# A handler's call of an alias got the version's ID as `ExecutedVersion`

**Found by** an independent tester (a model) of the clients. The fix for calls from outside had left it open.

**Cause.** Only the catalog has a version's number, and only gateways asked it.

**Fix.** A host asks too, once for each version that an alias of a callee has led to, and waits for at most a second with the handler's clock stopped. It asks again about a version without a number only after ten minutes,
where a gateway does after 10 s, because a cluster may have thousands of hosts. The number is recorded with the answer, so a rerun sees the same one, and it therefore needs cluster version 8.

Putting the number into each shard's routing was not built. It would need no lookup, but a publication would have to reach every shard before its first result.

**Test.** `TestHandlerGetsTheNumberOfTheVersionThatItCalled`.
