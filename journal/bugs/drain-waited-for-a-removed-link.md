# The drain of a store with a one-way cut did not return

**Found by** an independent tester (a model) of mixed faults.

**Symptom.** With four stores and a lasting cut of one store's incoming or outgoing connections, `burst drain` removed that store, and the cluster became
fully replicated. But the command kept printing "s2 cannot connect to s1" in 4 of 4 runs. No data was at risk.

**Cause.** A removed store keeps its links while it runs, so they were still probed and reported as problems. The command waits for every problem.

**Fix.** The status omits a failed link if either end is removed and evacuated, which means that the other stores are known to have every chunk. Until then the link is
reported, because it can be why the copy is stuck. The filter is in `describeUnreachableStores`. `listUnreachableStores` is unchanged, because elections read its result.

**Test.** `TestFailedLinksOfARemovedAndEvacuatedStoreAreNoProblem`. The tester's case was run again once in each direction: the drain returned, and one remaining
store's chunks restored the function.

**Cost.** None.
