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

## Damaged files, late requests and upgrades

An independent check lost results with one flipped bit of a MANIFEST, and made an abandoned deploy replace a
later one. The verifier had passed both: `corrupt` touched only chunks, and no fault touched an administrative request.

| Question | Options | Choice |
| --- | --- | --- |
| Where a late request is held | Pause a gateway at the right moment, or a proxy | A proxy, as the client's `RoundTripper`. A pause must hit a window of milliseconds. |
| How a late change is judged | A register model of the load's functions, or one trial with a function of its own | A trial. Deleting a function of the load would have needed exceptions to the rules about 404. |
| How a cancelled prewarm is seen | Idle counts, or origin reads | Origin reads of a version that nothing has run. Idle counts include the other functions. |
| A failed deploy that takes effect | At any time, as before, or until a later one is acknowledged | The stricter one, now that changes are fenced. |
| The release in the upgrade tests | Committed fixtures, or a build from git | A build. The snapshots are 13 to 53 MB each, and only a binary can serve in a mixed cluster. |
| A store that rebuilds itself in an upgrade test | Accept it, since no result is lost, or fail | Fail. One rebuild after another would hide that no store can read the old format. |

Flipping the MANIFEST's last record is easy. Making that record matter took four tries, each against `5f5ce0b`:

| Before the flip | Detected | Why |
| --- | --- | --- |
| 200 results, a restart, 400 to 1,600 events of 15 kB | 0 of 17 faults | The last record was a compaction, whose missing input Pebble notices, or a flush, whose logs Pebble still held for recycling and replayed. |
| Two restarts, 900 events | 1 of 3 | Only the flush at a start deletes its logs at once, and a compaction often follows it. |
| Two restarts, 600 events | 1 of 7 | Wrong guess: that the first table is always compacted. Sometimes the second start compacts both. |
| Up to three rounds of results and a restart, until no table is newer than the MANIFEST | 7 of 19 | Kept. All three rounds can still end in a compaction. |

All runs below used 3 hosts and `--ignore-timing` on one 32-core AMD EPYC, at load averages of 16 to 136 from other work.

| Nodes | Seed | Faults | Invocations | Broken rules |
| --- | --- | --- | --- | --- |
| `5f5ce0b`, combined roles | 1 | 16 `admin` | 7,298 | All 16 late requests took effect. A repeated deploy made two versions, and a repeated deletion failed. |
| `5f5ce0b`, combined roles, 6 shards | 4 to 9 | up to 3 `store:flip-manifest-tail` each | 15,870 | In 5 of 6 runs the store exited by itself. Seed 4 also left 85 accepted invocations without a result, and reran 7 without a host's fault. No run showed a 404 for a saved result. |
| `6f259b4` | 1, 2, 3 | 11 with each `flip`, 10 with each `truncate` (one skipped), 8 `delete` | 35,778 | 2 with a decision over 50 ms |
| Built with `-race`, combined roles | 4 | 23 | 15,806 | 97 with a decision over 50 ms; no data race |
| `62948c8`, combined roles | 5 | each of the 64 kinds | 73,591 | 2 with a decision over 50 ms. Stores rebuilt their database 12 times. |

The skipped fault found no index file, because a segment gets one only when it is full or at a start. Faults on
the origin's files now restart the store first.

## The race detector

It has reported no race in `client` and `internal`. With it, `store/replication` is slow: with 32 tests at once on a busy
machine, two tests that move 18 and 80 MB failed after 97 and 86 s. Their output was not kept; their timeouts are 60 s. They took 63
and 61 s in a second run, and 38 s each with 6 tests at once, so CI limits that number. It leaves the seeded simulations and
`TestAnyDamageIsFoundOrChangesNoData` (176 s) to the run without the detector.
