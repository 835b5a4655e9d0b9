# What a store may conclude from its own disk

## Problem

Targeted faults lost acknowledged results in two ways that 655 random faults had missed, and a third stopped admission.

1. A cluster grew from one store to three. The first store returned with its disk from before that. Its recovery poll asked
   "all other voters", of which that disk knew none, so it elected itself, reached a higher term and overwrote the others.
2. One replica lacked records and an empty one copied it. The two then outvoted the only complete replica, which discarded itself.
3. A rebuild kept the damaged database beside the new one, and the disk fell below its reserve.

The rule that covers all three is in the package comment of `store/replication`.

## Old disks

| Option | Why not, or why |
| --- | --- |
| Poll every store of the directory for every group | The old directory is as outdated as the old voters, and one dead store would block every restart. |
| Ask the stores in `--stores` and the callers that the disk does not know | Chosen. Flags and callers are the only evidence outside the disk. |
| Detect a fork from terms and indexes | Two histories of one disk can reach the same term, and the log that would show the difference may be compacted. |
| Each start of a sole store adds a random ID to the cluster's identity | Chosen. A disk is an ancestor if its last ID is in the other's list. Otherwise the stores reject each other and both keep their data. |

One case cannot be decided: an old disk, old flags, and every other store down. That is exactly what a sole store sees. It answers
from the old disk until the others return, and then exits. A status problem for outdated flags was built and withdrawn, because `burst drain` waits
until there is no problem. It is a log warning.

### Why the store cannot decide it

Take two runs. In one the cluster never grew, and its only store restarts. In the other it grew, and the first store restarts with the disk and
the flags of the first run while the others are down. The store reads the same bytes and receives the same packets in both, and must serve in the
first. So a rule needs either evidence from another node, or a change to one of the two runs.

| Rule | Sound | Verdict |
| --- | --- | --- |
| A sole store admits no other until its own `--stores` lists one | Yes, unless the flags are rolled back with the disk, as by an image of the machine | [Built later](bugs/fork-of-a-grown-cluster.md). It was first rejected because growth then needs a restart of the only store. |
| The cluster is not fully replicated until the flags list another store | The same | Not built, for the same procedure waits for that status. |
| Every restart of a sole store needs `--trust-disk` | Yes | Not built. A supervisor would always pass it. |
| A node whose own `--stores` lists several stores, or that has seen several, does not use a store that knows only itself | For a node that starts afterwards. One that keeps running stops when the store's announcement arrives. | Chosen. No cluster shrinks below three stores, so it has no false alarm, apart from flags that list stores before they have joined. |

What is left needs a gateway that has also restarted with flags from before the growth, such as the first store's own with combined roles.
Then no running process differs in any bit from the first run. `TestGatewaysDoNotUseAFirstStoreWithOldDiskAndFlags` got 404 without the rule.

### Other holes

Reading the poll again found two narrower holes of the same kind. A voter that the old directory did not list counted as lost, and
a voter in an unapplied change was not asked. A new directory now precedes every later message on a stream, and answers carry the pending voters.

## Replicas that differ

| Option | Why not, or why |
| --- | --- |
| Count a copy and its source as one vote | Necessary, but leaves a tie, in which the deficient leader goes on answering 404. |
| Prefer the replica with more records | A lost run of writes also loses deletions, so the damaged replica can have more. |
| Never replace a replica | Safe, but leaves the simplest case to an operator. |
| Replace a replica only by a leader that provably has all of its records | Chosen. Votes decide only who leads. |

The proof needs no common index. The records that the other state lacks count only if they are still here after this replica has passed the other's
index. The first sketch let any replica discard itself against any other. With a non-deterministic write to a hot key, all three pass
that test at once, so only a follower discards, and only against its leader.

The first test still read a missing record from a cluster that called itself fully replicated: replicas at different indexes had "no conflict".
A replica is now current only after an agreement, and a state serves nothing before it has been compared once.

Not solved: a replica that is so far behind that it needs a snapshot cannot be compared, and is replaced by the leader's state.

## The damaged database

Deleting it after the rebuild would still need twice the space, and deleting it at once would destroy the last copy if several disks are
damaged. It is deleted when every quorum of every group has a recovered replica on an undamaged store. On a 2 GiB disk, use went from
757 to 882 MiB, and admission continued.

## The simulation

`TestSimulation` runs real engines on real Pebble databases from one goroutine, in place of their goroutines and the network. A separate model would
not have contained the bug, which was in the choice of whom to ask. A seed of 20 faults takes about a second of CPU time.

| Removed | Seeds of 100 that fail |
| --- | --- |
| Waiting for listed stores that the disk does not know | 25 |
| The floor | 44 |
| Waiting for the last answer to a poll | 17 |
| Comparing before serving | 4 |
| Adopting the highest term | 0; `TestRolledBackStoreDoesNotFollowADeposedLeader` covers it |

The first 1,500 seeds lost no write, and found three ways to get stuck. Two came from the fixes above:

- A new store copied a sole store's directory, and that restarted before admitting it. The identities differed, and the sole store exited.
- A store hid its directory until it was confirmed, so that no empty store would adopt an old one. Three stores then waited for each other.
- A removed store that was rejoining forgot that at a restart, and stayed removed.

A scripted test then hung once under load. The guess was that a follower had not applied its promotion, so the simulation got stalling
appliers, and found it at seeds 629 and 1472: the best log is on a learner, which cannot campaign, and no voter reaches the floor. Saving the commit
index only with a new term, a small gain in speed, had made that likelier and was withdrawn. A learner now answers with the committed part of its
log, and a leader proposes nothing while a change is pending, so that a new voter knows of its promotion before any commit depends on it. Ignoring
learners whenever another voter answers was tried first, and left the case of a sole voter stuck.

Another hang came from a store that skips one answer with four voters. If that was the leader of an idle group, it never learned that the store had
lost entries. Skipped stores are now polled until they answer.

On a busy machine, a follower once gave way to a leader with an extra record before the third replica had reported the same index. No record was lost, but the
one that should have been outvoted spread. A follower now waits for the checksum of every voter.

## An outvoted replica with the longest log

A rare run of the simulation left a group without a leader. The replica that lacked records had an uncommitted entry, which became the others' floor after a restart, and it did not campaign because it was outvoted.
It now campaigns after a second in which every other voter is live and below its floor. As a leader it is unverified, so it serves nothing, and hands over once a rival has its log.
