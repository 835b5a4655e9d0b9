# A rare version started on a host that lacked it

**Found by** a developer (a model), after runs on 224 hosts in which the long tail's p99 start was up to 11 s.

**How it showed.** In the simulated sale on 2,000 hosts, 11 to 13% of the tail's starts had remote faults, although every version had two copies.

**Cause.** Opening a version on a host of another function's set cost five times as much, even from that host's own disk. In a sale most holders are in some set, so an empty host outside them won. A cell with a small part of a version also ranked as one that stores it.

**Fix.** A version without a set pays no such price where it is stored, and a closed part counts for nothing.

**Test.** `TestRareVersionStartsWhereItIsStoredAlthoughASetHasThatHost`, and `TestSaleOnSharedMachinesAfterScalingOut`.
