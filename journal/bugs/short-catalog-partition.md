# A partition of the catalog's leader for about one lease ran every running invocation again

Found by an independent tester (a model).

**Cause.** A leader that is cut off keeps the hosts' epochs only if its probe of the shards *fails*. The probe waits for half a lease.
A partition that healed in that time let the probe succeed, while the hosts, which had run on the shards' extensions, had not yet
reached the leader again. All were overdue, and all were fenced.

**Fix.** The leader asks the shards what they know, and no longer infers it from a failure: the probe returns which of the overdue
epochs they have extended within a lease. Such a host gets one more lease, once after each renewal, so a host that only the shards
can reach is still fenced. A shard of the previous release reports nothing, which leaves the old behaviour.

**Rejected.** Counting a slow probe as a failed one: another threshold, and a partition can heal just before the probe begins.

**Test.** `TestExtendedHostGetsOneMoreLeaseAfterEachRenewal`.
