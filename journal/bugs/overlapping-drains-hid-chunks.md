# Overlapping store drains hid chunks

**Found by** an independent tester (a model) of the operator's tools. Three of six stores were drained at once over 20 Mbit/s links.
Of 8 accepted invocations of a 400 MB version that no host cached, 3 saved a platform error and 5 needed six attempts.

**Cause.** A store leaves the list once its Raft replicas have moved, and copies its chunks afterwards. A chunk whose three replicas
were all drained was missing on every listed store, which readers took as final.

**First fix, incomplete.** Stores announced the removed stores that were still their peers. Hosts, gateways, backups and the audit ask those
after the listed ones. Not chosen: a listed store that forwards a miss, because it loads a connection's replies one at a time.

A second tester (a model) cut the power while the removed stores still copied, and started them late. Being a peer is memory, and ends with a
timeout, so 6 of 6 accepted invocations saved `Platform.AttemptsExhausted` within 6 s. A store that is replaced after 2 minutes leaves the list in the same way.

**Fix.** A store that is no member stays announced until the directory marks it as evacuated. The directory's leader commits the mark once the
members of that version of the directory have every chunk of every version, or the origin is a bucket. An entry without the mark, as from
an earlier release, is no evidence. `burst status` names such a store, and `burst drain` waits for the mark. A removed store that runs
stays announced after it, because no audit covers an unfinished deploy.

| Not chosen | Why |
| --- | --- |
| Keep the store draining, and so listed | The list decides where chunks belong, so it would need a second list, and the rules for rejoining rest on that state. |
| No wait for a store that was drained while down | It may only be late. If the members have every chunk, the mark follows anyway. |

**A wrong guess.** The tester's case, with the stores 60 s late, then passed, but at the fourth attempt. With stores that were later still, all 6 failed after 92 s:
`CheckReadable`, which decides whether a rerun waits for the origin, took one store's miss as the end of an outage. With more than three stores
some store always misses, also when the holders are listed and down. It now needs the chunk, or a miss from every store.

**Tests.** `TestSimulationOfAStoreThatLeavesBeforeItsChunksAreCopied` (drained while it runs, drained as lost, replaced),
`TestMissEndsAnOutageOnlyIfEveryStoreReportsIt`, `TestChunkThatOnlyRemovedStoresHaveIsReadable` and `TestRemovedStoreIsAnnouncedUntilItStops`.
They also cover the opposite failures: an absent chunk is still reported, and an evacuated store that has stopped is no longer asked.

**Cost.** One more field in the announcement and in the directory, and one more change of the directory for each store that leaves. If chunks
are lost for good while a store is down, invocations that need them wait instead of failing, until that store starts, if necessary with an empty data directory.
