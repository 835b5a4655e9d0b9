# A repeated drain of a removed store failed with 404

**Found by** an independent tester (a model).

**Symptom.** A drain that times out advises a repeat. For a node that was only a store, the repeat failed with 404 once its replicas had moved, although its chunks might not be copied yet.

**Cause.** The catalog treated a removed store as no store, and found no host, scheduler or gateway of that name.

**Fix.** Such a request is a drain of a store again, which leaves its entry removed. The command then waits for the chunks as the first one did.
A former store with other roles is still drained only in those.

**Rejected.** Turning the 404 into a success after the commit. The change would be recorded as refused, and a store that had just joined again would not be drained.

**Cost.** Each repeat writes the store directory once.

**Test.** `TestDrainOfARemovedStoreCanBeRepeated`.
