# Callers that have waited at a cap all run again at once

**Found by** an independent tester (a model) of [delayed reruns](caller-of-a-callee-that-cannot-start.md).

**Symptom.** The holders of a cap of 4 had no slots for 100 s, while 15 orders a second arrived with a call timeout of 1 s. 1,138 were unfinished on 40 slots, and afterwards 382 of 1,142 saved an error.

**Cause.** A waiting run has no slot and is in no queue, so it causes no refusal of arrivals. A probe returns its token, so one free token ends many waits. The reruns then time out at a cap whose holders run, which counts as their own error.

**Open.** No fix has been built.

| Option | Verdict |
| --- | --- |
| Keep a probe's token for the rerun's call | On paper: it needs an expiry, and a rerun may make its call much later or never. |
| Refuse arrivals while many runs wait | On paper: hosts must first report the wait to the shard. |

**Test.** `TestOneFreeTokenEndsTheWaitOfOneCaller` is an expected failure.
