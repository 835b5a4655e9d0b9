# A move of the S3 origin exhausted the attempts of accepted invocations

Found by an independent tester (a model) of the operator's tools.

## How it showed

The manual's procedure is to copy the prefix, restart the stores with the new `--origin`, and copy the chunks again if the status
names missing ones. Between the last two steps, an invocation of a version that was deployed after the first copy, and that no host
had cached, saved `Platform.AttemptsExhausted` within seconds. A mistyped `--origin` on all stores takes the same path.

## Cause

A failed start costs no attempt while the origin has an outage, but a store's "no such chunk" counted as final. The stores did not
remember that the chunk might be in the bucket which they had just left.

## Fix

A store that starts with another location than its last writes `DATA/previous-bucket`. While that file exists, it answers a host's
check of a missing chunk with `Unavailable`, so the invocation waits as in any outage. The store deletes the file when a collection
round, about an hour after its start at the earliest, finds the new prefix complete.

| Rejected | Reason |
| --- | --- |
| Stop deploys in the procedure | Nothing enforces it, and hosts upload working sets without a deploy. |
| Read from the previous bucket | It may need other credentials, so the waiting is needed anyway. |
| End the move at the first complete audit | A deploy that spans the restart commits later, with chunks in the old prefix. |

## Test

`TestChunkThatAMoveLeftBehindIsAnOutageUntilTheBucketIsComplete`. The procedure was also rerun on SeaweedFS, once with all chunks of
the late version absent and once with a tenth of its data: the invocations waited, and succeeded after the second copy.

## Cost and limits

If the old prefix is gone, such invocations wait until an operator deletes the file. A store that starts with the new value and an
empty data directory has no record of the move.
