# Work without the catalog

## Problem

Only the catalog renewed leases and confirmed the list of scoped tokens. Without its majority, every sandbox was suspended after 2.5 s and every gateway failed `/healthz`,
although all shards were healthy: 90.6% of new invocations had no result in a 25 s outage.

A host cannot tell that outage from its own partition. Whoever extends its lease must therefore be unable to do so once its invocations may have moved.

## Options

| Option | Verdict |
| --- | --- |
| Each shard's leader extends its own runs | Suspension and the egress gate would have to work for each run. A new leader with an old view could revive a run that its predecessor had moved, so each lease would need a term too. |
| All shards extend the whole host | Three dead stores of nine usually take a shard with them, and that would stop everything. |
| A majority of the stores | The list of stores changes, and majorities of two lists need not meet. A store also forgets at a restart. |
| A majority of the shards, with timed promises to the catalog | No storage, but a lease that has lapsed once could never be extended again, and a new leader must wait out its predecessor's promise. |
| **A majority of the shards, with a fence in their logs** | The number of shards is fixed, and a leader's answer is confirmed by its quorum. A host's code did not change. |

## The fence

Before the catalog ends the epoch of a host that may be alive, it commits a fence in half of the shards, each of which first waits out its own extensions of that
epoch. A new leader of a shard assumes one from the start of its term. A silent host has asked for none, so its reruns begin one commit later than before. An exit report needs no fence.

A list of ended epochs would grow for ever, and trimming it by a view's revision fails for a store that has no view. The fence lists the live epochs up to the last one
instead, about 3 bytes for each member. Two fences merge into one that covers both, so their order does not matter. An epoch that is fenced and then not ended, because the
catalog's leader fails in between, cannot be extended any more. That host behaves as all did before.

The same record holds the revision of the tokens. `create` and `revoke` raise it before their wait of 3 s, so the bound on revocation is unchanged.

Members ask only when less than half of the lease is left, and through any scheduler, which sends ten batches a second to each shard. Direct calls from 2,000 hosts would be
about 20,000 a second.

A store that started during the outage had no view of the members, took back its shards and could have placed nothing. It now copies another store's view.

## A catalog that is cut off with its leader

When the three stores with the catalog's majority were cut off together for over 10 s, they kept a leader, which marked every lease as expired. Its fence could not commit, and the hosts ran on.
When the partition healed, the marks refused their renewals, and every run in the fleet was repeated.

Clearing the marks after a failed fence would not do, because the attempt that is under way at the healing succeeds, and a fence is final. So the leader first reads from as many shards as a fence needs,
and marks a host only if none of those reads has failed for a lease and a half. That adds one read to a silent host's reruns, and 3.75 s to those that have waited for most of the shards.

## Cost

While more than half of the shards are down, a silent host's epoch cannot end, so the reruns of the other shards wait too. Nodes that start, and the reruns of a host that fails, still wait for the catalog.

## Results

On three cores of a busy machine. In a 25 s outage at 100 invocations a second, every new invocation and all 21 running ones got their results, and none ran again.
Under `burst verify` at 80 a second, a minute without the catalog had no rerun and no 429 other than at a cap. 15 of 18,549 requests of the whole run got 503, all within about a second of the kill or the restart of the three stores.

## The 503s were a storm of handshakes

With nine stores, of which three were killed that held no shard, 2 to 7% of first tries still got 503, mostly in the first seconds. I had put that down to a busy machine. The shards were
starved: every store, scheduler and gateway tried a detour to each dead store through each live one, which is 180 tries at once, each with a TLS handshake, from a backoff of 20 ms up to 1 s.
Hosts that run callers do the same, so the loss of a zone would have cost 18 handshakes a second for each of them.

A store now announces the stores that it does not hear, and is no detour to those. Without any load, on three cores:

| CPU of the 13 surviving nodes, % of a core | Before the kill | Worst second after it | From the fifth second |
| --- | --- | --- | --- |
| Detours through every store | 73 to 81 | 274 | 139 to 158 |
| Only through those that hear the target | 69 | 91 | 58 to 65 |

In a 25 s outage at 100 invocations a second, the share that was not accepted at first try went from 2.32% to none of 2,500, and the p99 start from 1,464 to 17 ms. One run each.
