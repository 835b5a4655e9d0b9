# A store that returns with an empty or rolled-back disk

## Problem

Raft assumes that a replica remembers its votes and its acknowledged entries. With three replicas A, B
and C, a forgetful B breaks it in three ways:

1. A and B commit an entry that C lacks. B forgets it and elects C.
2. B and C depose A. B forgets the term and forms a quorum with A.
3. The leader's match index for B is now too high. `etcd-io/raft` never lowers it within a term, and B
   panics on the commit index of the next heartbeat.

A rolled-back disk cannot be recognized locally, so the remedy has to run at every start.

## Options

| Option | Why not, or why |
| --- | --- |
| A wiped store gets a new ID and joins as a learner; other stores poll their peers (the starting design) | Two mechanisms. The change of configuration needs a leader, so it also needs its own answer to a whole-cluster restart with one empty disk. Not built. |
| A new ID at every start | Every restart copies the whole store, and a whole-cluster restart has no quorum. Not built. |
| Poll, then do not vote until caught up | Deadlocks when all three restart: the two that are behind cannot elect the third, and cannot catch up without a leader. Not built. |
| Poll, then vote as if the log ended at the best reported position | Chosen. |

An empty disk is a disk rolled back to the beginning, so the last option covers it too, and a store's Raft
ID is simply a hash of its name. Bootstrap needs no flag: the initial stores write the same first state and then
run the same poll.

Details that the first sketch lacked:

- The floor can come from entries that their holder had not synced and then lost. A replica without a
  leader therefore polls again every 500 ms and replaces its floor.
- An acknowledgement from the previous process must not arrive after the poll. A new stream from a store
  supersedes its older ones, and polls travel on that stream.
- For case 3, removing and re-adding the follower in the leader's tracker would reset the match index, but
  the intermediate configuration can commit with too small a quorum. The leader starts a new term
  instead. In the logs of local clusters that took 5 to 60 ms, and it happens only after a real loss.
- A heartbeat's commit index is ignored unless the follower's log ends in the leader's term. A rolled-back
  log can have a divergent suffix below that index.

## Cost, and the two exceptions

A restarted replica needs both peers. With one store dead, restarting a second one stops the shared groups,
where plain Raft would go on. The live peer may be a deposed leader, and only the dead one knows.
`--trust-disk` skips the missing answer after 2 s. It is off because it gives up exactly the guarantee above.

The first version overlooked that the directory group stops too. With five stores, the dead one could then
neither be drained nor time out, and 40% of submits still failed after 150 s.

| Option for the directory | Why not, or why |
| --- | --- |
| Declare a store lost without the directory group | A second, weaker way to change membership, which can fork the directory. Not built. |
| Accept the answers of a majority of peers | Unsafe with five voters: quorums {X, A, Z} and {Y, A, W} share only the forgetful A. Not built. A later [attempt with fences](bugs/drain-after-a-power-loss.md) was undone. |
| Up to five replicas for the directory and the catalog | Chosen. With five, the three untouched replicas are a quorum. With four, any two quorums share a store besides the forgetful one, so it may skip one answer, provided that no change of voters is in the log. |

The catalog is included because a drain needs a change ID from it, and because leases depend on it. The first
directory keeps three replicas, since stores of different releases must compute the same one.

| Option for an orderly restart | Why not, or why |
| --- | --- |
| Trust a "clean shutdown" mark on the disk | An old copy of the disk has the mark too. |
| Any peer confirms the mark | Run 2 starts through C while B is cut off. The disk returns to the mark, and B still confirms it. |
| Send a token to a peer during shutdown | The endpoint closes at the same time, and a lost message loses the proof. |
| The mark names one witness for each group, and peers remember run IDs in memory | Chosen. Every later run needs the witness's answer, so a witness that saw no run in between proves the disk. Memory cannot be rolled back. |

The price of one witness: if it is the store that fails while the restarted one is down, the group waits as
before. With four or more stores the proof has a gap: a run does start without a witness that has left the directory,
or that is one of four voters. The second case was overlooked at first, and matters once the group shrinks to three.
The restarted store therefore also requires the directory version of its shutdown, on itself and on every other member
but the silent one. A change that the silent store alone had applied escaped that, with three stores too. Each of those
members, and the store itself at its shutdown, must therefore also have no unapplied command in the directory's log.
The first change after the shutdown needs the witness if there are three members, and otherwise a quorum of three, so
one of them has it. `TestOrderlyShutdownIsNotTrustedDuringADirectoryChange` fails without that condition.

Writing the proof down found a bug before any test did: the term that recovery adopts is saved only with the next
entry, so the shutdown now saves it. With the comparison of run IDs removed,
`TestRollbackToAnOrderlyShutdownIsNotTrusted` fails. Four random schedules of such rollbacks did not.

## Evidence

Removing one piece at a time:

| Removed | Failing tests |
| --- | --- |
| The floor | `TestForgetfulStoreDoesNotElectAStaleLeader`, `TestWholeClusterRestartsAfterPowerLoss` |
| Waiting for both answers | The same two |
| The log's fsync | The same two, and `TestHistoryIsLinearizableUnderFaults` |
| Adopting the highest term | None at first. `TestRolledBackStoreDoesNotFollowADeposedLeader` was written for it and fails. |

The four default random schedules caught only the missing fsync, so the scripted scenarios carry this part.

The first long run, 160 seeds of 20 faults, had three failures. Two could not bind a restarted store's
port. Seed 50 had a history that was not linearizable, and its log showed "a follower has lost
acknowledged entries" before the first fault. The explanation that fits all three: parallel test clusters
shared 127.0.0.1, so a new cluster could take the port of another one's killed store, and both had the
same store names. The overlap itself was not captured. The harness now gives each store its own loopback
address, and the cluster's identity includes the initial stores' addresses, so that such stores reject each
other. The same 160 seeds then passed, and did so again at commit 52ad53f.

## Full disks

Pebble cannot continue after a failed log write. Exiting would need a supervisor, and reopening the
database in the process would need every state machine to survive it. Instead a file system wrapper
repeats a write that fails with ENOSPC, which makes a full disk the same case as a stalled one. On a
200 MB tmpfs, filled under load and restarted while full, no invocation failed, and the cluster was fully
replicated at the first check, 5 s after the filler was deleted.

## Backups

Shards are copied before the catalog, so that no shard names an epoch or a generation that the restored
catalog would assign again. The price is that the catalog can know a deploy that a shard's copy lacks, so a
restore marks every function as not yet propagated. Copying the catalog first would have fixed the deploys
and broken the epochs.

## How long a lone store waits for a caller

A wiped store that lists only itself waited 500 ms for a call before it bootstrapped. A peer whose connection has failed
backs off for up to 1.2 s, and in one test run the first call came after 1.26 s, so the store bootstrapped a second cluster and stopped
with the remedy. It now waits 3 s, which only the first start of a one-store cluster pays.

That guess at the cause was right, and the remedy wrong: gRPC's backoff ignored the resets. Stores now dial each other themselves, at most
150 ms apart, and the wait is 0.5 s again. [store-evidence.md](store-evidence.md) has what happens if a call comes later.

## A read that was answered once

`TestForgetfulStoreDoesNotElectAStaleLeader` once got an answer where it expected none, did not print the value, and passed 300 repeats. The test was wrong. Its network drops
a frame when the receiver reads it, and it ends the loss from B to C right after it has killed B, the leader. A frame that C had not read by then delivered the write, so C reached the floor and was rightly elected.
Since a leader defers one follower's append to the next tick, that frame can leave just before the kill.

| Forced schedule: C reads the append only after the loss has ended | Reads answered | Value |
| --- | --- | --- |
| The test as it was | 6 of 8 | the acknowledged one |
| With the killed run's frames dropped, as now | 0 of 8 | |
| No forced schedule, and the floor removed from the product | both variants with a holder that is cut off | the old one, which the failure now prints |

Only the variant in which the holder answers the poll can fail so, and that is the one that did. Wrong guess: holding all of B's frames does not force it. C's next heartbeat ends the stream, with what it has not read.
