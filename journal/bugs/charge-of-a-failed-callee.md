# A failed callee whose repeat charges again

**Found by** an independent tester (a model) of the core.

**Symptom.** An asynchronous `checkout` calls `order`, which charges through `payment` and then fails. The retry repeats `order` under a new ID, so 4 of 4 orders charged under two keys.

**Cause.** A failed call is repeated as a new invocation, and the IDs of an invocation's calls follow from its own.

| Option, on paper | Verdict |
| --- | --- |
| Derive the callee's identity from its ID without the round | Wrong. If `-0-0` has failed and the identical `-0-1` has succeeded, `-1-1` replaces the first, and would get the charge of the second. |
| One invocation ID, whose saved failure a retry reopens | A result that a client has read would change, and a rerun would miss a failure that its lost run had acted on. |
| One request ID, and an invocation for each try (adopted) | See below. |

**Fix.** A call's request ID counts the identical calls that *succeeded* before it, so it depends on no record that can expire or be lost. The first try has it as its invocation ID, and
repeats add `-r1`, `-r2`. Every try's handler gets the request ID, and its own calls follow from that. A saved failure names the round that submitted it, and any other
round goes on to the next repeat. A failed run still reports IDs, but only so that a saved success is found behind failures that have expired.

A chain of calls that an earlier release began has no `CallContext`. It keeps that release's IDs, and so its bugs.

**Tests.** `TestEachCallOfATreeHasOneRequestID` draws 1,000 histories of call trees with failures, lost runs, abandoned calls, retries and partial expiry. With the earlier IDs it fails at seed 2.
`TestRepeatsOfAFailedCalleeChargeOnce` runs on a cluster. `TestRepeatOfAFailedCalleeKeepsTheIDsOfItsCalls` now takes the repeat's ID from a retry.

**Cost.** Cluster version 5 and node protocol 6. In a repeat, `aws_request_id` is not the invocation ID. A handler that repeats a failed callee no longer makes that callee's successful calls
run again. A call of a rerun, retry or repeat takes up to three lookups. If several failures expire before the success after them, and no run reported them, the callee runs again under the same
request ID. A retry's record holds such reports for 1,000 calls, and [so does](repeat-of-a-callee-with-many-failed-calls.md) a failed callee's result.
