# The verifier, and evidence that it can fail

A checker that passes says little until it is seen to fail. The author of `burst verify` wrote none of
the system, and derived the rules from the promises and the HTTP interface.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How requests are sent | The public client, or raw HTTP | Raw HTTP (`internal/bench/probe`). The client retries refusals and lost connections, which are what the history must contain. |
| Model of one ID | Compare result bodies only, or linearizability | Porcupine, per ID: unknown, accepted, completed. A 503 is a submit that may take effect at any later time. Comparing bodies misses a 404 or a 429 after an acceptance. |
| Model of a function's version | A linearizable register, or a regular one | Regular, checked by intervals. Shards switch one by one during a deploy, so the linearizable model would reject correct histories. |
| Seeing a second run | The cluster's `Burst-Attempt`, or a witness | Both. Handlers report to a TCP listener in the verifier, and its count of runs must not exceed the saved attempt. |
| Rules that rest on timeouts | Always fail, or separate them | Three rules are exempt under `--ignore-timing`, decided before the first run: to a lease, a starved host is a paused one. All rules are always printed. |

## Mechanisms removed

Each row is one temporary patch and one run of
`burst verify --seed 1 --rate 200 --clients 32 --ignore-timing` on 4 local hosts.

| Removed | Faults | Invocations | Result |
| --- | --- | --- | --- |
| The ledger's check of a completion's assignment | 10 of `host:isolate`, `host:pause` | 4,455 | 5 results from a superseded attempt |
| Suspension of sandboxes without a lease | 6 of `host:isolate` | 3,354 | 3 superseded runs reached the witness (a timing rule: fails without `--ignore-timing`) |
| `chunk.Verify` | 3 of `host:corrupt` | 1,138 | 49 wrong results: wrong checksums, and exhausted attempts |
| The Raft log's fsync | 4 of `all:kill` | 2,172 | 21 lost invocations, 20 histories not linearizable, 16 with more runs than attempts |
| Waiting for the shards before a deploy is acknowledged | none, 9 deploys | 4,984 | **Not detected** |
| The same, after the change below | none, 10 deploys | 5,275 | 57 starts on a replaced version |

The deploy's window is a few milliseconds, and 200 invocations a second missed it every time. The
verifier now submits 24 invocations, through every gateway, the moment a deploy returns.

Wrong guess: fsync was expected to need a real power loss, since SIGKILL keeps the page cache. But
Pebble without a sync leaves the end of its log in process memory, so killing every node loses it. That
shows that the checker sees lost writes. It does not show that a write which reached the kernel reached
the disk, nor test the origin's own fsync: only a power loss on separate machines does, with the
verifier in its remote mode. One-way partitions and full disks are not in the local schedule either.

## What it found

| Finding | How it showed | Fix |
| --- | --- | --- |
| A host stopped answering its sandboxes' intercepted system calls, so `socket()` failed in every handler until a restart. A real function would have saved that error as its result. | 853 of 242,124 saved runs never reached the witness, on two hosts. No rule failed: the gap was only a count in the summary. | The listener treated a spurious `POLLERR` as fatal. A rule now requires both reports of every saved run. |
| After a host's pause, superseded runs used their egress before the host noticed its lapsed lease. | 19 late reports in 6 pauses | The forwarder checks the lease before each write: 0 in the next 10 pauses. |
| A deploy hung until the 2 minute initialization timeout, and blamed the function. | 1 of 10 deploys, at a load average of 2,300 | A race between the tracer and a fresh sandbox. |
| A restore that was slow on a starved machine counted as a failed attempt after 10 s. | 2 reruns without a host fault | The limit is 60 s. |
| With one of two gateways dead, concurrent calls could send all their retries to it. | 1 deploy failed during a `gateway:kill` | Each call now visits every gateway. |

## Runs

All on one 32-core AMD EPYC with 4 hosts, 64 clients and 500 new invocations a second, each kind of
fault equally often. Other work raised the load average to as much as 2,300; no run had the
machine to itself.

| Commit | Seed | Faults | Invocations | Deploys | Reruns | Worst origin ratio | Broken rules |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before `0d47ea0` | 1 | 19 | 30,364 | 10 | 215 | 1.13 | 5,918 with a decision over 50 ms; 2 reruns without a host fault |
| `f72e49d` | 2 | 114 | 258,023 | 78 | 1,003 | 0.91 | 3,698 with a decision over 50 ms; the egress failure, which had no rule yet |
| `4b4049c` | 3 | 190 | 454,539 | 136 | 1,478 | 1.10 | 1,929 with a decision over 50 ms |
| `11bede1` | 4 | 133 | 350,197 | 92 | 1,432 | 1.03 | 410 with a decision over 50 ms |
| `a52527f` | 5 | 76 | 187,532 | 58 | 670 | 1.01 | 786 with a decision over 50 ms |

In the third run 95% of the slow decisions were 503s. The gateway sends those after 42 ms, and they are
timed at the client, so 8 ms of scheduling delay on either side breaks the limit. No run kept the
50 ms throughout. In the last one, with four faults of each kind, the slowest decision during a store's
isolation, pause or wipe took 47 ms, and the longest outages were 167, 253 and 352 ms. During a store's
kill, rollback and corruption the slowest took 51, 53 and 110 ms, with outages of 1,292, 393 and 4,016 ms.

The schedule changed once, before the last run. A fault came 1 s after recovery, but leaders return to a
store after 2 s, so a second fault on the same store hit no leader. Every second store fault now waits 3 s.
