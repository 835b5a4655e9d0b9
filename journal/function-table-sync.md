# Shards compare their functions with the catalog's

**Problem.** The catalog sent each change of a function to the shards once, and then marked it as propagated. Independent testers (models) found four ways in which a
shard's table stayed wrong for good, under a healthy status: [a lagging survivor](bugs/accepted-loss-revived-old-code.md), [a founded shard's routing](bugs/founded-shard-lacked-routing.md),
[its schedules](bugs/founded-shard-ran-past-schedules.md), and [entries of release 0.4](bugs/upgraded-entries-lacked-routing.md). Each had its own repair at hand. All have one cause: nothing ever compared the two tables.

| Option | Verdict |
| --- | --- |
| Add the routing and the time to the founding commands | It fixes two of the four, and keeps a second builder of entries, which had already drifted from the first. |
| The catalog marks every function as unpropagated after a shard's loss | The catalog is not told of that loss. It also cannot send a deletion, whose row it has removed, and the shard would serve meanwhile. |
| Every shard leader fetches the table before it serves | A failover would then need the catalog, which is meant to be off the start path. |
| Compare once a minute | It costs in proportion to the functions for ever, and leaves a minute of wrong answers. |
| **Compare before serving after a loss, and in the background at each new term of the catalog** | Chosen. |

**How it works.** A shard sends the name and sequence of each of its functions, and the catalog streams the entries that differ, built by the code that propagation uses. For a name that the catalog lacks
it sends a deletion at its last sequence, which every later deploy exceeds. The entries are ordinary `SetFunction` commands, so a race with propagation is decided as before, by the higher sequence.

A leader learns of a loss from its term, whose high bits every acceptance raises. The ledger stores the last such term after which the comparison has ended. Until that equals the leader's, no coordinator exists, so no path can start a run.
The mark needs cluster version 8. Before `burst finalize`, a shard that has ever had a loss compares in each term. A restore clears the mark, because terms may begin again.

**Cost.** A shard that has had a loss needs the catalog once more. Each new leader of the catalog receives one list of names from each shard: about 200 kB at 6,000 functions, by calculation. No command is written unless an entry differs.

**Wrong guess.** `ListFoundingCommands` and the founder's asynchronous fetch were deleted at first. [An upgrade from version 7 needs them](bugs/shard-founded-during-an-upgrade-had-no-functions.md); they can go when `Oldest` is 8.

**Not covered.** Permit accounts and the fence [came later](bugs/accepted-loss-exceeded-caps.md). So did [a deletion that the catalog has forgotten](bugs/accepted-loss-revived-a-deleted-queue.md).
