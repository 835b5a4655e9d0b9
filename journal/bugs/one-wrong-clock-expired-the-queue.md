# One wrong clock could expire every queued invocation

**Found by** an independent reader (a model) of the promises, who saw that the manual's "no saved result depends on a clock" was false. It was not run on separate processes, because Linux gives no process a wall clock of its own.

**Cause.** Expiry compares a gateway's cluster time at the arrival with that of the shard's leader. Cluster time was each machine's wall clock plus an offset toward the catalog's leader, renewed every 10 s.
A step of 6 hours on that leader's machine moved it everywhere for good. One on a gateway or another store moved it there until the next sample.

**Fix.** The catalog's leader follows the median of the stores' wall clocks. Each node compares its wall clock with the monotonic one at every reading, ignores a step of a second or more, and takes a sample at once.

| Not chosen | Why |
| --- | --- |
| Count a record's age in monotonic time, as for results | An outage would not count, so events would run long after `--max-queue-age`. It also needs a field in each record. |
| The shard's leader subtracts the steps that it has seen | Its successor has seen none, and a gateway's step is not covered. |
| Expire only what has been overdue for two samples | It delays every `--queue-timeout` by 20 s, and a step of the reference lasts. |

**Limits.** The clock of a sole store is the median. A node that starts with a wrong clock had it until its first sample, which was [a bug of its own](clock-before-its-first-sample.md). When all clocks step together, as after a suspension, nodes follow within
their next samples, 0.1 to 1 s later by the intervals, and an invocation that is queued in between can count the step as its age. During an upgrade, the median needs most stores to be upgraded.

**Tests.** `TestOneWrongReferenceMovesNoClock`, `TestStepOfTheWallClockCountsOnlyOnceTheReferencesHaveIt` and `TestClusterTimeFollowsMostOfTheStores`.
