# A cancellation is part of its function's state

**Problem.** `burst cancel --queued` and `--all` went from the gateway straight to the shards, past the catalog's record of changes. Each shard's leader then swept its records, and swept them again for a repeat.
A deletion cancelled the queue only in a shard that saw the function as deleted. The results were [a repeat that took later work](bugs/repeated-cancellation-took-later-work.md),
[a queue that survived a deletion](bugs/deleted-queue-survived-a-deploy.md), and a cancellation by a revoked token.

| Option | Verdict |
| --- | --- |
| Keep the time of each change in the shard, and sweep only older arrivals | It compares clocks of gateways, and a repeat would still see today's states: a run that was spared, and has become a retry since. |
| Record the change in the catalog, then call the shards from the gateway | A gateway that dies in between leaves some shards uncancelled, and nobody finishes. |
| A sequence in the function's entry; `Apply` marks the covered records, and the leader ends them | Every move, release and adoption would have to look at the mark. |
| **A sequence in the function's entry; `Apply` saves the results itself** | Chosen. |

The entry has the sequences of the last deletion, the last cancellation of waiting invocations, and the last one of running ones. A shard carries out those above the sequence of its stored entry, so two changes that reach it as one have
the effect of both, and a repeat has none. Comparing with the stored entry's own counters was the first idea. It fails when the catalog removes a deleted row, whose counters then begin again at zero.

`Apply` copies the events of the covered records to their failures in one batch. The sweep proposed the same commands in one round, so the batch is no larger. The backlog, which can have millions of records, still ends by its epoch.

A deletion now also ends the synchronous calls that wait and have never run. They would otherwise start at once, because a deletion ends a pause.

**Cost.** A cancellation needs the catalog, as a pause does, and one more round to the shards for its count. Of two concurrent cancellations of one function, the one that began earlier can get 409.
Until an upgrade from version 7 is finalized, gateways use the earlier path.

**The runs.** The message that ends a cancelled run was sent once. A host now lists a shard's runs whenever a new leader or stream claims that shard, and the leader cancels those that are no record's current assignment.
That needs no confirmation of the leadership: the list is made when the claim's term is the highest that the host has seen, and only a committed assignment is ever released.
