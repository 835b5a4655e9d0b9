# A store's messages to every host

## Problem

At 2,000 hosts on separate machines, 0.13 to 1.9% of invocations were not accepted at first try, against a goal of 0.1%.
At 512 hosts and below nearly all were. Every miss was a 503.

## Finding it

The suspects were the machine that lost power in each run (reserved slots on silent hosts, hedge delays) and elections
under CPU noise. Placement alone cannot cause a 503: a slow scheduler ends in an acceptance without a slot, or in a 429. The
reports' 100 ms series showed something else. The 503s came in episodes, most of 100 to 300 ms, throughout the run, took up to a
quarter of the arrivals, left the median alone, and repeated after 5 s:

| Run | Episodes that repeat, by start in seconds |
| --- | --- |
| `onsale`, first | 1.6, 6.6, 11.6; 3.5, 8.4, 13.4 |
| `onsale`, second | 3.6, 8.6, 13.6 |
| `burst`, first | 1.5, 6.5; 3.6, 8.6; 4.8, 9.8 |
| `burst`, second | 1.5, 6.5; 4.1, 9.1 |

Each store repeats its leader announcement every 5 s on every stream. A change reached all hosts within 50 ms and restarted
their timers, so from then on the store sent 2,000 messages in the same 50 ms of each period.

Nearly every run has one more episode within 200 ms of the host's crash. The catalog's leader then sent the new member view
to all hosts at once.

## Change

- The first repetition after a change comes at a random point of the period. The rate of messages is the same.
- A change, of leaders or of members, reaches hosts over 0.2 ms for each host. It was 0.025 ms for leaders and nothing for
  members. At 2,000 hosts a result can wait up to 400 ms longer for its shard's new leader, and a dead host stays in the
  delivery trees that much longer. Gateways, schedulers and stores are not delayed.

## Measurements

`BenchmarkCommitBesideWatchers`: three stores and 2,000 routers in one process, 2,000 commits a second for 15 s, 4 cores of
a shared 32-core AMD EPYC, databases on tmpfs, alternating runs. It measures the repetition alone, and the receivers' CPU is
on the same cores.

| | p99 | Slowest | Over 40 ms |
| --- | --- | --- | --- |
| Before | 27, 29, 41 ms | 62, 81, 80 ms | 0.38, 0.44, 1.05% |
| After | 6.4, 3.8, 4.3 ms | 27, 23, 26 ms | 0, 0, 0 |

A first series, on 2 cores and the shared disk while other work took the load average above 600, was too noisy to use: 12
and 17% over 40 ms before, with a third run that failed on a proposal's error, and 7 to 12% after.

The spreading of changes was not measured. The reports hold no store metrics, so they do not rule out the other work with
a 5 s period: the origin saves its read counts on the disk that holds the Raft log. That would show in
`burst_raft_sync_duration_seconds`.
