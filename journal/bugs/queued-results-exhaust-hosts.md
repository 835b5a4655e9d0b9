# Queued events with large results exhausted the hosts' memory

**Found by** an independent tester (a model).

**Symptom.** 2,000 queued events each returned 4 MB, faster than stores with links of 300 Mbit/s commit. The kernel killed both hosts of 2 GiB after 15 s, and up to 54 accepted events saved `Platform.AttemptsExhausted`.

**Cause.** A host freed the slot at the handler's end, and kept the result until its commit. Only arrivals were refused for a backlog of results, so the queue kept starting runs.

**Fix.** The host bounds its own results, which covers every way of starting a run. Up to 64 MiB of large results wait without a slot. Any further one keeps its slot until it is acknowledged, with the sandbox frozen or killed.

Keeping the slot for every large result would need no limit. But the next request of a sequential client can arrive before the acknowledgement, and would get a cold sandbox or, at a cap, a refusal.

**Cost.** A function whose results wait can occupy as many slots as it could by running slowly.

**Test.** `TestHostStartsNoRunWhileItsUncommittedResultsExceedTheLimit`.
