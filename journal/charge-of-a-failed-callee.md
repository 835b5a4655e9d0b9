# A failed callee whose repeat charges again

**Found by** an independent tester (a model) of the core. **Open.**

**Symptom.** An asynchronous `checkout` calls `order`, which charges through `payment` and then fails. The retry repeats `order` under a new ID, so 4 of 4 orders charged under two keys.

**Cause.** A failed call is repeated as a new invocation, and the IDs of an invocation's calls follow from its own.

| Option, on paper | Verdict |
| --- | --- |
| Derive the callee's identity from its ID without the round | Wrong. If `-0-0` has failed and the identical `-0-1` has succeeded, `-1-1` replaces the first, and would get the charge of the second. |
| Send the ID that a call replaces, with a round, and keep a failed callee's call IDs in its result | It can work. It changes stored results, and needs rules for a callee with retries of its own, and for a handler that repeats a failed call itself. There was no time to build and check it. |

No fix was built. `TestRepeatOfAFailedCalleeKeepsTheIDsOfItsCalls` is the expected failure. A `DurableExecutionName` on the charge avoids it.
