# An arrival overtook a request that waited in another cell

**Found by** an independent tester (a model), with three zones, six slots, `--queue-timeout`, and seven clients that each sent a request on their previous result.

**How it showed.** 7 of 68 and 9 of 67 requests were overtaken, each by up to four that had been sent up to 1.9 s later. In one cell none was. The release has it too.

**Cause.** A waiting request is queued in one cell at a time, for 250 ms. An arrival joined the backlog only if its own shard had a waiting request. In any other shard it took the slot that another cell had freed.

**Fix.** A cell's summary names the functions whose requests wait there, or did in the last half second. A store refuses to place an arrival of such a function, which therefore joins the backlog, where watermarks order the shards.
The half second covers the gap between a request's expiry in a cell and its next try, in which even one cell let an arrival pass. Calls, reruns, and versions without a queue timeout are placed as before. A scheduler of the release names no function.

**Cost.** For up to half a second after the last wait, arrivals take a second commit. A slot in another cell can stay free for up to 250 ms until the waiting request moves there, as it already did in a deep queue. Neither was timed.

| Option | Verdict |
| --- | --- |
| Send every request of such a function through the backlog, as at a cap of 1 | Each would pay for a second commit and an exchange of watermarks, also on an idle cluster. |
| Let a request wait in every cell | Its stale copies would each take a credit, and restores in cells that lack the version. |

**A wrong guess.** My first model placed all queued invocations at once, and showed events overtaken by up to 36 s. It lacked the watermarks, which keep a later record from asking at all.

**Test.** `TestArrivalTakesNoSlotWhileARequestWaitsInAnotherCell`. The tester's script then showed 0 of 67, and 0 of 65 with a cap of 100.
