# The prewarm of a capped function held nothing after traffic

An independent tester (a model) got "0 sandboxes are ready on 0 hosts" in 15 of 15 prewarms on an idle cluster, after each function had served as many requests as its `--max-concurrency`.

**Cause.** Idle sandboxes count against the cap, and a prewarm neither used nor evicted them.

**Fix.** The scheduler first evicts as many as are in the way, and waits up to 2 s for their exit. Adopting them would keep their connections, but those of other versions and of draining hosts need eviction anyway,
and one mechanism covers all. With several cells, the catalog moves a share that the cap forbids to the cell that holds the sandboxes.
A cell whose hosts are all draining gets no share, so draining hosts lose their idle sandboxes earlier, when the catalog counts.

**Tests.** `TestPrewarmOfACappedFunctionReplacesTheIdleSandboxesThatItCannotHold`, `TestPrewarmOfACappedFunctionWaitsForTheExitOfUsedSandboxes`, `TestPrewarmMovesToTheCellWhoseSandboxesFillTheCap`.
