# Calls that got the wrong identity

## How it showed

Independent testers (models) of the checkout, of request histories and of the operator's tools found these cases.

| Case | Cause |
| --- | --- |
| Without any fault, up to 4% of repeated calls got the previous call's result and never ran. | A call counted as answered only if its context was alive after the write. A client that had read a large body and closed ended the context first. |
| After one host kill, 10 of 12 orders were charged twice. | Identical parallel calls were numbered by their arrival, so a rerun got their results in another order and sent another payload to payment. |
| A retry repeated up to 16 successful calls. | Those calls were accepted out of order, and the retry stopped reading at the first gap. |
| 29 of 80 refunds were paid twice. | `Promise.all` failed while the SDK still queued calls. The reused sandbox sent them under the retry's identity. |
| A retry charged under a second key after the first call's result had expired, or after a restore that lacked it. | An unknown ID was taken for a call that was never made. |

## Fix

- A call is answered at the first byte of its answer, if the client is still there.
- A series has one unanswered call. Another one waits: if the first is abandoned it takes over that ID, and if the first is answered it is
  refused with the remedy. The wait replaces a timer, because a client that has given up may not have been noticed yet. `Event` calls have
  equal answers, so they queue and are not refused.
- The sandbox of a caller that fails, or ends with a call open, is discarded, and its calls are cancelled.
- A failed run reports the IDs that it has used, and the retry's record keeps them. The format of IDs is unchanged, and a record without
  that list is served by reading the earlier rounds, as before.

Options that were dropped, on paper:

| Option | Why not |
| --- | --- |
| Order identical calls by their connections | Threads and connection pools make that a race too. |
| Refuse them only in a rerun | The error would first appear in an outage, after the charge. |
| Use round 0's ID for every unknown call | A rerun could not tell its own failure from an earlier round's, and a failure that has expired would hide a later success. |

## Tests

In `host/calls`: `TestClientThatClosesAfterItsAnswerGetsANewCall`, `TestIdenticalParallelCallsAreRefusedBeforeTheyRun`,
`TestRetryRepeatsNoneOfIdenticalParallelEvents`, `TestRetryKeepsTheIDOfAnExpiredCall`, `TestRetryFindsTheCallsOfAnEarlierRelease` and the property test
`TestCalleeSucceedsOncePerNeededCall`. In `host/runs`: `TestSandboxThatMayHoldCallsIsNotReused`.

Five of the testers' cases were rerun unchanged and pass. Three expect identical parallel calls to run. Copies of them expect the refusal, and run the
original scenario with an index in each payload; they fail before the change and pass after it. The SDK tests made identical calls in parallel, and compared
the results as a set. They now make those in sequence, and compare the order too.

## Cost

Handlers that make identical synchronous calls in parallel must add an index. Calls from threads that happen not to overlap cannot be told from a sequence,
and are not refused. A caller's error costs a restore. A waiting retry's record grows by 43 bytes for each call, up to 1,000 calls.
