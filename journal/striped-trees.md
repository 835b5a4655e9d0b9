# Striped trees

[Chunk owners](chunk-owners.md) have replaced the trees inside a cell. Levels and the handling of a cut-off host remain.

## Problem

Every host needs the same working set at once, on 1 Gbit/s links. The goal is 1.5x the lower bound of
k + ceil(log2(n+1)) - 1 chunk times at 24 MB. Faults need the opposite: the fewest hops, from enough
different servers that none saturates.

## What changed from the starting design

**Rank alone does not balance.** With independent rendezvous ranks, some host is interior in several stripes,
and the broadcast takes as long as that host's uplink. I did not build that variant. Roots are assigned
by rank under a limit (one stripe per host while hosts remain), and interior positions go to the hosts with
the fewest children so far, counting the cells that a root feeds. The busiest host sends 1.06x what it
receives. Removing one of 64 hosts moves at most 3 roots.

**Ranks do not prevent cycles while views differ.** Each request carries a level instead, and a server waits
only for lower levels. This also lets a backup root skip the dead root without its own timeout.

**16 stripes, for the faults.** With 4, four hosts would serve all faults of a cell. 32 need about 57
connections per host against 36, and gain nothing in the simulation.

**Departed hosts stay in the plan for two minutes.** A heap-ordered tree shifts when a host is removed, which
would open new TLS connections just when a host has crashed. Planning costs 0.08, 0.39 and 1.6 ms at 100,
2,000 and 20,000 hosts, and runs at most about ten times a second.

## Simulated

`go test -run '^$' -bench Simulated -benchtime 1x ./internal/delivery/tree` runs the production planner on
every host: 24 MB, 1 Gbit/s, 1 ms per hop, no processors. Time as a multiple of the bound, for stored chunks of
26 KiB / 64 KiB:

| Stripes, fanout | 100 hosts | 2,000 hosts | Busiest upload at 2,000 | Connections |
| --- | --- | --- | --- | --- |
| 1, 2 | 3.03 / 3.01 | 4.04 / 4.00 | 4.00 | 5 |
| 4, 4 | 1.39 / 1.39 | 2.22 / 2.19 | 2.00 | 13 |
| 8, 2 | 1.21 / 1.19 | 1.27 / 1.38 | 1.13 | 21 |
| **16, 2** | 1.16 / 1.26 | 1.26 / 1.33 | 1.06 | 36 |
| 16, 4 | 1.24 / 1.33 | 1.43 / 1.61 | 1.19 | 37 |
| 16, 8 | 1.39 / 1.65 | 1.79 / 1.92 | 1.44 | 36 |
| 32, 2 | 1.15 / 1.23 | 1.24 / 1.37 | 1.03 | 57 |

At 20,000 hosts (16, 2) gives 1.32 / 1.41 with 37 connections. The single tree is worse than the usual 2x
because a cell's root feeds two cells as well as two hosts.

My first default was fanout 4, for its depth. The simulation failed at 2,000 hosts with 1.60x. Hashes make
the stripes unequal (23 chunks on average, give or take 5), and a host with fanout 2 averages over eight
stripes instead of four.

## Measured

Quiet 32-core AMD EPYC VM; all hosts and three stores in one process, with TLS, the built-in shaper and disk
caches; `GOGC=400`; chunks of 26 kB as stored. In `internal/delivery/swarm`:
`go test -run '^$' -bench Broadcast -benchtime 1x -hosts 16`. Commit cef5e9b, three runs.

| 24 MB to 16 hosts, 1 Gbit/s | Time, ms | x bound |
| --- | --- | --- |
| Every host reads the three stores | 1,100 / 1,099 / 1,097 | 5.7 |
| One binary tree | 424 / 419 / 423 | 2.2 |
| 4 stripes, fanout 4 | 257 / 267 / 255 | 1.32-1.39 |
| 16 stripes, fanout 4 | 286 / 267 / 257 | 1.34-1.49 |
| 16 stripes, fanout 2, early in a fresh process | 358 / 366 / 317 | 1.64-1.90 |
| the same, 100 MB | 1,004 / 951 / 951 | 1.19-1.25 |
| the same, 3 MB | 83 / 84 / 39 | 1.6-3.4 |
| the same, 24 MB to 64 hosts at 200 Mbit/s | 1,468 / 1,236 / 1,233 | 1.28-1.52 |

**The default misses 1.5x at 24 MB on 16 hosts in this run,** and meets it in two of three runs on 64. The rows are not
comparable between fanouts: the default ran second in a fresh process and fanout 4 ran fourth, and at the previous commit the
same default took 392 / 333 / 262 ms. I suspect first-touch memory, but got no second slot on the quiet machine to check.
Fanout 2 stays the default on the strength of the simulation at 2,000 hosts alone.

## Small working sets take the direct route

Real working sets are 1 to 4 MB, and most versions run on one host. On separate machines the whole tail of
the `cold` profile was its first 300 ms, and a tree of 2,000 hosts is up to 12 hops deep. A subscription of up
to 96 chunks now goes straight to the roots. For one subscriber among 128 hosts (`BenchmarkLoneSubscriber`),
other hosts sent 1.6x the set instead of 4.8x. The times of that run are useless (load average 150 to 190; 50
against 111 ms in one run and 121 against 43 ms in another).

The cost is by calculation: when a whole cell subscribes at once, each root sends 3.9x the set.

## Background fill

With 16 hosts behind one NIC, faults took over 100 ms in a burst's first second. A fill now pauses for eight
times its excess delay, and while its host receives a working set. The gain is not measured, and I expect
little: a fill has 26 kB in flight, while 16 hosts that each receive two 1.2 MB working sets occupy the NIC
for 300 ms. A bulk window that starts small and follows the queueing delay would address that. It is not built.

## A root that reaches no store

A host that was cut off from all stores, but not from its peers and schedulers, kept its lease and answered probes.
Its children waited out the 2 s stall timeout for each chunk of its stripes, one fault after another. Its own reads
failed after 20 s, and a build on it waited for the upload's three minutes.

Three hosts and three stores in network namespaces on a shared 32-core EPYC VM (load average 15 to 190); 12 invocations
of a cold version with an 8 MB file, and 6 deploys one second apart:

| | Invocations finish after | Reruns | Slowest deploy ends after |
| --- | --- | --- | --- |
| Before, one run | 86 s | 4 | 138 s, when the path healed |
| After, both directions cut, three runs | 1 to 3 s | 0 | 6 to 8 s |
| After, one direction cut, two runs each | 0.9 to 2.8 s | 0 | 6 to 9 s |
| No cut, one run | 0.2 to 0.6 s | 0 | 6 s |

I attribute the times above 2 s to the relayed release, which takes 2.4 s, but did not trace them. In one process with
6 hosts, a child's first read of the cut root's stripes took 0.71 s as a fault and 0.99 s as bulk, and the next seven
under 2 ms. With all 6 reading, the origin sent 1.00x, or up to 1.21x when only its replies were dropped, since
it then grants reads that never arrive.

Options:

- **Stop answering probes.** Not built. It would also hide the host's cache and its interior positions, and each silence
  raises the readers' timeouts.
- **Have children remember a stall.** Not built. Each child pays 2 s, a slow origin looks the same, and the host's own reads
  still fail.
- **Refuse, and read through another root.** Chosen. The level rule already says whom to refuse: a proxy is asked at the top
  level, so only waiters above that level may wait for it, and no cycle can form. The first proxy is the backup root, where
  the refused readers go too.

Details that mattered:

- A third store is asked only after 2 s, so requests alone detect the cut too late. The first silent store now makes the
  host probe the others, which costs no origin read.
- My first plan was to refuse with a miss. A miss marks a holder as lost, so two congested hosts could have caused a third
  read by timeouts. The refusal is `UNAVAILABLE`, and the fetch outlives its refused waiters while a store's reply may be
  on its way.
- I expected the congestion discount to exclude false alarms. It did for the herding test on two cores (no refusal, 734
  missed probes), but not with the race detector on two cores, where nearly every host took all stores for silent: the
  discount stops at 8x, and a starved host gets no round trips to measure. Most of those hosts had over 10 recent silences, against 3
  in a real cut, which is now the test for overload. The dying-peer scenarios under that starvation:

  | | Refusals | Origin reads |
  | --- | --- | --- |
  | Before this change | | 2.14x to 2.15x |
  | Without the overload test, eight runs | 171 to 3,223 | 2.15x to 2.98x |
  | With it, four runs | 0 to 1,829 | 2.11x to 2.31x |

  The machine's load differed between the runs, so this is weak evidence. Under the same starvation the herding test
  fails a fetch after 20 s, as it did before this change.

A builder asks every store for its status before it reads the bundle, because the gateway cannot replay a bundle to
another host. Advertising the cut in the member list would save the 2 s, but needs a path to the catalog for a rare case.
