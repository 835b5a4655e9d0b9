# In an origin outage, a handler with a short timer ran five times and saved its error

**Found by** an independent tester (a model) of [the reruns after a wait for pages](errors-after-a-wait-for-pages.md).

**Symptom.** S3 answers 503 for 25 s. A handler charges, and then reads an uncached file in a thread under a timer of 1 or 2 s. All 8 invocations saved `TimeoutError` at attempt 5, within 11 s.

**Cause.** A rerun waited only for the last chunk whose fetch had failed. A fetch fails after 15 s, and the attempts were used up by then.

**Fix.** It also waits for the chunk of the version's oldest unfinished read. All 8 now succeed at attempt 3, when the outage ends.

**Option.** Recording every slow fetch as the last failed one was not built: a readable chunk would replace one that the origin withholds.

**Tests.** Two rows of `TestWaitForOriginEndsWithTheOutageOrItsContext`, and `TestChunkIsAwaitedUntilItsReadEnds`.

**Cost.** One map entry for each read that waits for the network, and one more check of the origin for a failed rerun.
