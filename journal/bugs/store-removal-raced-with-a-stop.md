# A removal of a store raced with the stop of the directory's leader

**Found by** a model that ran the catalog's drain tests under the race detector, in four processes on two cores. The detector failed two of those processes.

**Cause.** When a store stops, `callEngine` returns while its function may still run. `RemoveStore` then read the proposal that the function writes. The other callers check the error first.

**Fix.** It checks the error first too. That costs nothing.

**Test.** None forces the race. `TestStoreThatWasReplacedCanBeRemoved` and `TestDrainThatCannotKeepTheDiskOfAReplacedStoreIsRefused` showed it.
