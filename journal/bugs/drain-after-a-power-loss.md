# A lost store of five cannot be drained after a power loss

Fixed by [the operator's claim](#the-fix). An earlier fix with fences (318aafa) was built and undone.

**Found by** an independent tester (a model) of the operator's tools. Five stores were killed, and four returned. The status advised
`burst drain` of the fifth, which failed with 503 at every repeat, in 4 of 4 runs. An upgrade with one lost store ended the same way. Four stores worked.
No data is lost, and the manual's other remedies end the outage.

**Cause.** A drain needs the catalog and the directory, which have up to five voters. After a crash, a replica can skip a silent store only
among four. With five, the design relies on three replicas that have not restarted, and after a power loss there are none.

Skipping is unsafe by itself. A paused leader Z holds X's acknowledgement of a write. X loses it, and polls A, B and C, which lack the write.
Z resumes and commits with A, while X, B and C elect a leader without the write. A forgotten vote gives two leaders of one term in the same way.

| Option | Why not |
| --- | --- |
| Four voters | Two stores that are down would stop the catalog, and an upgraded cluster starts with five. Not built. |
| The drain tells each store to skip the lost one | It trusts a claim about a store that may run, and could fork the directory. Rejected at first, and later built. |
| Adopt a term above all answers | The term of a silent candidate has no bound. Not built. |
| A leader ends its term whenever a voter restarts | An election of the catalog at every restart. Not built. |
| The other three voters fence the silent one | Built and undone. |

## The failed attempt

X named Z in its poll. A voter that found Z silent too ignored Z's Raft messages from then on, and said so in its answer. X started when all
three had, in the same configuration of five voters. A fence ended when Z had answered a later poll, before which Z ended any term that it led or
campaigned in. The argument was that a quorum that counts X's forgotten promise needs a third voter, whose promise either preceded its answer or is never given.

Fences were in memory, so a restarted voter took them over from the answers to its own poll. A run could now start without its witness, so an
orderly shutdown no longer proved a disk in a group that was placed on five stores.

The drain worked, and three new simulations passed 600 to 1,200 seeds each. Another independent tester (a model) then showed two
counterexamples on real processes. The parent commit passed both.

**An acknowledged write was lost.** `POST /v1/changes` returned the same ID twice. It took one rolled-back disk, a paused leader, restarts and several cut links.

1. Z holds X's acknowledgement of a write, and is paused. X is rolled back. B and C answer its poll before it names Z. A fences Z.
2. A restarts and forgets the fence. X, the only store that knows of it, is silent, so B, C and Z fence X, and A starts. Z still counts X's acknowledgement, and commits with A.
3. X reaches B and C, which fence Z. X counts the answer of A's earlier run, starts, and elects a leader without the write.

The wrong guess was that a restarted voter always learns its fences again. It can skip the one store that knows them.

**Orderly restarts stopped the catalog and the directory.** The witness was disabled by a *placement* of five. A fence needed five *voters*, of which three
found the same store silent. In between, a replica that had been stopped with SIGTERM waited without a timeout:

- A fifth store joined four and died before it voted. After two restarts, neither group had a leader.
- One link between two of five stores was cut. Neither of the two rejoined after its restart, so stopping a third stopped the catalog.

## The patch that was not taken

The tester proposed three more rules:

- A leader or candidate that newly fences a store ends its term, so that it counts no earlier promise of that store.
- An orderly shutdown proves a disk if the witness and one other voter have seen no run in between. A run with fences skips only one store.
- A replica that holds a fence records no witness. Without this, the second rule reopens the loss.

With them, the tester's cases and the drain passed. But nobody had shown the combined rules to be safe, the simulations had missed both counterexamples,
and the old bug is milder: an outage that has two remedies. So the fences were undone.

## Orderly restarts during a drain

With one of six stores down, the drain of a running store and three orderly restarts stopped the catalog in 3 of 3 runs on real processes. The status named the missing store, and its start
ended the outage within a second. When the missing store was the drained one, five restarts did no harm, in 2 of 2 runs.

The drain assigns a replica of the directory to the sixth store, which cannot start it without the missing store's answer. That store therefore cannot show that it has acknowledged no change of
the directory, and without that no witness proves a disk. Its empty replica is no evidence, because its disk may have been wiped. So the stores wait, as they do after a crash. The manual, which allows a restart only
in a fully replicated cluster, now names this case. `TestSimulationOfOrderlyRestartsDuringADrainWithAMissingStore` checks the advice and the recovery.

## The fix

The objection to trusting the operator overlooked that the drain trusts the same claim a moment later: once it commits, every shard skips the store, with
three voters, where one rolled-back disk is enough to lose a write. So `burst drain` of a store that is down first sends the claim to each store.

A replica of the catalog or the directory then skips that one store if every configuration in which it votes has four or more voters, all others have answered, and at most one has lost its data.
If the claim is true, this is safe even with one rolled-back disk: each quorum that had the lost store and this replica had a third member, and that has answered after the
loss. The counterexamples above all need Z to run again. Nothing changes without an operator, the claim is not saved, and any frame from the store withdraws it.

- The status advises `burst drain` only if it can commit (`TestSimulationAdvisesNoDrainThatCannotCommit`).
- `TestSimulationWithAPausedVoter` pauses a voter across restarts and a lost disk, with three to seven stores.
- `TestLostStoreOfFiveDrainsAfterAPowerLoss` drains one of five or six, also while a survivor has an old or empty disk.
