# One way to copy a state, and other mechanisms that went

## Problem

`store/replication` had grown to 6,440 lines. A second reading looked for mechanisms that another one already covers.

## Removed

| Mechanism | Replaced by | Cost |
| --- | --- | --- |
| Snapshots pushed by the leader, beside the pull of backups and comparisons | The follower pulls. The simulation now runs the production code for it. | None found |
| A streaming merge to compare two states, with a limit of 262,144 missing records | Lookups in the fetched copy | Disk space for one group, as for a snapshot |
| Scans that merge the write-back cache with Pebble | A scan saves first, and `Apply` cannot scan | A listing causes up to seven small saves |
| Zero-filled spare log files; events that do not wake the loop | Nothing | Below |
| A poll of every store's space, with its own timeout and expiry | A field of the stores' reports | Another store's figure is up to 80 ms older |
| Two rules for slow and for stalled disks | One; see [store-failover.md](store-failover.md) | |
| The ledger's `Retry` command | A field of `Move` | |

`BenchmarkCommit` and `BenchmarkIdle` on an otherwise idle 32-core AMD EPYC virtual machine, three alternating runs. The spare logs and the wake-ups were
measured together, not alone.

| Commands a second | CPU for each before, µs | After | p50 before, ms | After |
| --- | --- | --- | --- | --- |
| 500 | 1,272-1,388 | 1,358-1,465 | 0.76-0.82 | 0.83-0.89 |
| 20,000 | 171-175 | 170-176 | 2.1-2.3 | 2.3-2.5 |
| Idle, ms each second | 74-91 | 72-79 | | |

Pebble recycles its logs, so the spares helped only the first 100 MB of writes after a start. They also wrote 96 MB at every start.

## Details of the pull

- The leader reports every `MsgSnap` as failed at once, so Raft repeats it with each heartbeat and needs no outcome. Reporting success would make it
  probe with 256 KiB of entries every tick.
- The message names the log's base and not the applied index. Otherwise a repeat that crosses the follower's answer would start a second transfer.
- The fetched state is offered under the term and the sender of that message. Offering it to whoever leads by then would let a transfer outlast an
  election, but the state may hold entries that a still later leader has committed, and the follower would acknowledge them to one that lacks them.

## Examined and kept

The aim was 1,500 lines. The package lost 318, and 6,122 remain beside its test harness. What was examined and stays is either a guarantee with a
fault test or a measured gain. Its sizes are estimates.

| Mechanism | Lines | Why it stays |
| --- | --- | --- |
| Write-back cache and key filter | 260 | 18% of the CPU time each |
| Comparison of replicas, checksums, write chain, verification, scrub | 620 | Each catches damage that the others miss |
| The witness of an orderly shutdown | 110 | Without it, a restart beside a dead store stops the shards |
| Fragments of large appends | 90 | A second stream would lose Raft's order, and pace whole entries |
| Own log index instead of `raft.MemoryStorage` | 200 | That keeps every entry in memory, up to 1 GiB a group while a store catches up |
| Waiting for disk space instead of `vfs.OnDiskFull` | 75 | That retries once, and Pebble cannot survive the second failure |
| Confirmations by ReadIndex instead of empty entries | 70 | Leases would depend on the disks |
| Commands of earlier releases | 70 | A lagging replica applies them after the upgrade. `TestCommandsOfAReleaseHaveTheSameEffectHere` fails if one has another effect. |

## Faults found by the reading

- A drain did not recognize a store that had been replaced after two minutes of silence. It answered 404, or drained only the node's other roles,
  and the store rejoined when it returned.
- Four reads of the catalog did not check that the term had outlasted them, so a state that was being discarded could give a wrong 404. No test
  hits that window.
