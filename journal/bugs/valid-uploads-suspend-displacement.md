# A few valid uploads suspended displacement during a flood of wrong signatures

**Found by** an independent tester (a model) of [the backoff](wrong-signatures-fill-a-share.md). A gateway with 1,024 descriptors got 600 slow, wrongly signed uploads a second
for one function. With two slow valid uploads a second among them, a quarter of that function's fast valid requests got a retryable 500.

**Cause.** One old upload with a valid signature suspended displacement for a second, although nearly all other old uploads failed theirs.

**Fix.** The latest old upload decides: one that fails its authorization ends the backoff.

Runs of 6 s on four cores of a busy, shared machine, one figure for each run:

| Slow valid and wrong uploads a second | Measure | Before | After |
| --- | --- | --- | --- |
| 2 and 600 | Fast requests refused, of 120 | 35 | 0, 0 |
| 20 and 600 | Fast requests refused, of 120 | 61 | 4, 4 |
| 600 and 10 | Valid uploads served | 1,442, 1,453 | 1,258, 1,382 |
| 600 of 340 kB and 0 | Valid uploads served | 1,650, 1,650, 1,616 | 1,627, 1,621, 1,610, 1,617 |
| 400 boto3 callers and 0 | Calls served, of 1,200 | 1,099, 1,042 | 1,039, 956 |

The last two rows have no failed signature, so the new rule does not run in them.

**Rejected, on paper.** If a failed signature prevented the backoff for a second, one misconfigured client would make valid uploads displace each other all the time.

**Test.** `TestOnlyAnOldUploadWithAWrongSignatureResumesDisplacement` fails if `RejectSignature` keeps the backoff.

**Cost.** Wrong signatures within a valid overload cost 5 to 13% of its goodput (third row). Requests are still refused between a valid old upload and the next wrong one,
and for the whole second if the flood never finishes a body.

## The refusals that remained

**Fix.** A backoff no longer stops displacement, but limits it to the newest sixteenth of the uploads. A request whose body follows its headers finds room, and valid uploads
lose at most a sixteenth of their share to each other. Runs of 6 s on three cores of a shared machine:

| Slow valid and wrong uploads a second | Measure | Before | After |
| --- | --- | --- | --- |
| 2, and 600 that never finish | Fast requests refused, of 120 | 20, 20 | 0, 0 |
| 600 of 340 kB and 0 | Valid uploads served, of 3,600 | 1,446, 1,474 | 1,376, 1,366 |
| The same | Connection errors in place of a 500 | 0, 1 | 19, 9 |

**Rejected.** Removing the backoff is simpler, but on a simulated clock a threefold valid overload then serves 832 of a possible 1,280. Always using the sixteenth would give a valid
upload an eighth of its time in every flood.

**Tests.** `TestSignedRequestFindsRoomInAFloodAfterASlowValidUpload` fails without the fix. The two tests of the backoff required a refusal in the very state in which that test
requires an admission. They now check which uploads are displaced, and `TestValidSignedUploadsKeepTheirGoodputAboveTheirShare` checks the goodput for which the backoff exists.

**Cost.** The last two rows. A slow signed upload can still lose to a flood, because nothing tells it from the flood before its last byte.
