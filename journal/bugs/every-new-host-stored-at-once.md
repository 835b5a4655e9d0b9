# Every new host stored its plan at once

**Found by** a developer (a model), on 2,000 hosts of which 1,800 had joined a minute earlier.

**How it showed.** Before any load the machines were half busy, and a fault took 0.5 to 1 s. After 50 s a host had stored 30 MB.

**Cause.** Nothing bounded storing ahead for the fleet. Nearly all home copies had moved, and each counted as lost, so it ignored a surge's pause. A new home was told to fetch from the other new one, which had nothing.

**Fix.**

- In a fleet of over 96 hosts, a copy is urgent only if a host or a cell has left.
- In a fleet of over 96 hosts, about 96 versions are fetched at a time: lost copies, first home copies, second ones, then the rest. Hosts that need the same version share a turn, so a deploy still reaches all at once.
- A home copy, or another copy of a rare version, comes from a host that has reported it. A scheduler knows only the hosts of its own cells and of those for which it is the standby.

| Option | Verdict |
| --- | --- |
| Withhold plan entries | A restarted host's plan would lack versions that it has, and release them. |
| Keep homes where they are | Schedulers would have to agree on state. Today each computes the homes alone. |
| Keep the former home's copy pinned | Not built. Its new plan is mostly a part of its old one, so it needs little space. A large fill can still evict such a copy before the new home has it. |
| Versions with traffic first | Not built. A priority that follows traffic reorders full disks. |
| **The surge's pause, as turns** | Chosen. Hosts of the earlier release obey it, and it expires within 10 s of a scheduler's failure. |

**Test.** `TestHostsOfALargeFleetStoreInTurnsAndHomeCopiesFirst`, `TestLostCopiesTakeTurnsAlsoInASurge`, `TestHostsThatJoinFetchFromOneThatHasTheVersion` and `TestHomeCopyIsUrgentAfterALossAndNotAfterAJoin`.
Five real hosts, built with one turn, replaced two wiped disks in under 4 s. The number 96 is a guess that leaves the benchmarks of 100 hosts almost unchanged.

**Cost.** A large fleet takes longer to be fully replicated after it has grown or lost a zone. A host that stores nothing holds its turn for 30 s.
