# Searches spilled to hosts that were still filling another version

**Found by** the benchmark on 100 machines: from empty caches, hosts filled three versions where one was planned.

**Cause.** A host with a full CPU queue is excluded whatever the others cost, and runs that wait for a fill are in no queue.

**Fix.** A host whose CPUs are saturated, or whose runs await a fill, takes no arrival that needs another fill outside the plan. [The runs](../spill-in-a-cold-surge.md) show fewer fills and refusals, and no earlier starts.

**Test.** `TestSaturatedHostBeginsNoFillOutsideThePlan`. It replaces an expected failure whose set-up had opened the version on both hosts.
