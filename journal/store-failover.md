# Replacing a leader within 300 ms

## Problem

A shard must be back within 300 ms of a silent failure, yet hundreds of node processes may starve one
machine. Raft's own timer fires at a random point between one and two timeouts, so a bound of 300 ms
would need a timeout near 100 ms, and would still allow split votes.

## Design

Followers are never ticked. The event loop calls `ForgetLeader` and `Campaign` itself:

- The placement fixes the successor, which campaigns after one timeout (140 ms). The other follower waits
  40 ms more, unless it sees that the successor's log is behind.
- A reset followed by a refused connection skips the timeout.
- Silence is counted in the loop's own ticks, so a starved follower does not blame its leader.
- A store that hears nothing from a peer says so in its heartbeats. Otherwise a leader that can only send
  would hold its followers until CheckQuorum.

## The adaptive timeout

The first version raised a peer's timeout to 1.5 times its longest recent gap, shrinking by 40 ms a second.
`burst verify --seed 1` with store faults at 300 invocations/s showed the flaw: a partition of 0.8 s made
the next one, 7 s later, last 769 ms instead of 151 ms. One gap is an incident and not a property of the
machine. The timeout now grows only after two gaps within 1.5 s, to 1.5 times the shorter one, and shrinks
by 100 ms of gap a second. In the three later runs of that seed, no burst of 503s that began with a
partition lasted longer than 189 ms. That is weak evidence: with the longer wait described below, the
second partition probably hit a store that led no shard yet. `gaps_test.go` checks the rule itself.

## Slow disks

A leader applies only what it has synced, so a stalled disk stalls its groups, and it hands them over after
the failure timeout. At first it chose any follower that was not flagged as stalled. Stores that share a
disk stall together and their flags race, which moved leaders for nothing. Heartbeats now carry how long the
write has been pending, and the target's must be short.

## Returning stores

Leaders moved back 1 s after a store returned, which is inside a router's reconnect backoff of up to 1.2 s,
and long before an idle router notices a connection that a power loss has left half open. This was found by
reading, not measured. Stores now announce that a peer has reconnected, routers then ping it, and leaders
move after 2 s.

## Wiped stores

In local clusters, 503s lasted 170 to 680 ms shortly after a wiped store came back, while it received chunks
and snapshots on the disk that all three stores shared. After the change to zero-filled log files
([store-commit-path.md](store-commit-path.md)) the longest burst in six wipes was 58 ms. The machine's other
load also fell between those runs, from a load average of 70-215 to 40, so the cause is not proven.

## A disk that is slow but not stalled

On separate machines, one store's syncs took 4 to 11 ms against about 1.4 ms elsewhere. Its shards committed in 17 to 30 ms at any load, and
admission on that store collapsed. No write was pending for the failure timeout, so it kept its leaderships.

| Option | Why not, or why |
| --- | --- |
| Let the leader apply entries that only its followers have synced | The state could then be ahead of the log on its disk, and Raft's asynchronous writes do not offer it. |
| A fixed limit for the sync time | All disks of a cluster may be slow. |
| Compare the median sync times in the heartbeats, and hand over if a majority is more than twice as fast | Chosen. A follower's syncs are measured too, so the leaders return when the disk has recovered. |

### What it did on a slow disk

A local cluster took 3,000 invocations a second on a shared 32-core virtual machine, at a load average of 25 to 60. One store's directory was
on a FUSE file system that then delayed every sync. One run each; a failure is a 503.

| Delay of a sync | Median over writes: handover after; failures | Mean over ticks: handover after; failures |
| --- | --- | --- |
| 10 ms | 1.6 to 1.9 s; 72 | 0.32 s; 6 |
| 40 ms | 5.1 to 5.4 s; 5,312 | 0.13 s; 177 |
| 100 ms | 2.4 s; 2,380 | 0.11 s; 166 |

The median moved by a fixed step for each write, so the slower the disk, the later it was noticed. At 100 ms it was the separate rule for stalled
disks that fired, by chance. One mean over the event loop's ticks now replaces both rules, and all groups move at once. A transfer waits two ticks
for the proposed entries, because on such a disk they outlasted its deadline. The price is that leaders return 10 s or more after the disk has recovered,
not 1 s. That harms nothing but the balance.

| Not built | Why |
| --- | --- |
| A median over the last 300 ms | A flush on one store would move its leaders. The mean weighs a delay by its size. |
| Keep the last sample while idle | One slow write would keep an idle store from ever leading again. With zero instead, a slow disk that gets about one request a second keeps its groups. |

It has not run at 25,000 a second on separate machines.
