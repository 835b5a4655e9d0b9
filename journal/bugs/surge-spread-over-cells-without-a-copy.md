# A surge went to cells without a complete copy

**Found by** a developer (a model), in the simulation of [the sale](../placement-in-the-sale.md).

**How it showed.** With slow fills, 41 to 54% of the simulated starts had remote faults and the p99 overhead was about 20 s, while hosts with the whole version had free slots and CPU time.

**Cause.** A cell was warmest as soon as one host had opened the version, which a replica set does in every cell at once. Stores then spread the surge evenly.

**Fix.** A cell is warmest while a host with a free slot and a slowdown under 2 has the version installed. A stored copy ranks next, and one that a set has only opened counts for nothing. The values on the wire are the same, so older stores follow the rule too.
A surge of a version that no cell holds no longer prefers its home cell. The share of each zone still comes before warmth.

**Test.** `TestCellIsWarmestOnlyWhileItHasACopyToSpare`. In the simulation 5 to 12% now have remote faults.
