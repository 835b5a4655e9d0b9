# A restart while another store is down

## Problem

A restarted replica waits for every voter, because its disk may have been rolled back ([recovery](store-recovery.md)). With one store down, a second one that crashed
and came back intact stopped all work until an operator acted: 25 s of 25 observed. A zone's outage makes that a third of the stores.

## Options

| Option | Verdict |
| --- | --- |
| A counter outside the volume | No such place exists on every machine, and a machine's snapshot rolls it back too. |
| Five replicas for each shard | Two thirds more writes, and a zone would hold two. |
| A promise in the peer's memory to ignore the absent store | It repeats Raft's membership change without its proof, and a restart of the peer forgets it. |
| **Demote the absent voter to a learner** | Every later commit is on the remaining peer, so its answer is enough, even for an empty disk. |

The leader demotes after 2 s, and only if the other voter does not hear the store either. The existing code promotes it when it has caught up. Groups of five demote none: without
a zone's two replicas, two of the other three could be a quorum inside one zone.

## What the first version got wrong

A change of voters takes effect when a replica applies it, so for a moment the old quorum still works.

- **Safety** was designed for that: a second entry, the seal, can commit only on both remaining voters, and only a sealed demotion lets a replica skip an answer.
- **Liveness** was not. In 9 of 12 seeds that cut the leader off at that moment, the other voter and the returning store elected a leader and committed its first entry. The store then learned
  that it was a learner. When its partner lost its disk, it held the only copy of a commit and could not campaign. Now no leader counts the acknowledgements of a store whose demotion is in
  its log, and that store does not campaign.
- A rolled-back disk with an old promotion in its log blocked the skip. Only changes after the seal count.
- The proof of an orderly shutdown needs a settled directory, and a demotion unsettled it. A SIGTERM between the demotion and the seal would have waited, where it used to resume (6 of 30 seeds).
  A witness must also be a lasting voter now, or a run could skip it unseen.

## Cost

While a store is demoted, its groups need both other stores. If one of those fails for good before the first returns, neither a drain nor `--trust-disk` helps. Starting it with an empty disk does, and the status says so.
Before, the two others could go on by themselves only if the first had been cut off and not restarted.

## Evidence

The scripted simulations passed 100 to 300 seeds each. Without the check for a pending promotion, 17 of 30 seeds of `TestSimulationOfARollbackDuringADemotion` fail. With the delay
lowered to 200 ms, so that demotions overlap every other fault, 666 seeds of the general simulations passed.

Three stores at 100 invocations a second, on three cores of a busy machine: the second store's SIGKILL and restart cost 0.4 s, down from all 25 s observed, and no ID was lost.
