# A slow owner delayed its whole cell

Found by the sale on 2,000 hosts, where a fill took 15 s from 80% of its bytes to the end, and reproduced in a simulation of the production code.

**Cause.** Every fill and chain of faults needs all owners of a cell, and a reader left one only if it missed a probe. The probe's timeout follows the peak round trip over all peers, so slow hosts raised it for themselves.

**Fix.** A late request is repeated at the stripe's next host, and a host that keeps losing those races is passed over. [The decision](../slow-owners.md) has the numbers, and what remains: a chunk that only a slow host has.

**Tests.** `TestSlowOwnerHardlyDelaysTheOtherHosts` and `TestSlowHostAvoidsNoPeer` in `delivery/swarm`; `TestOnlyArrivingChunksPermitFurtherHedges` in `delivery/exchange`.
