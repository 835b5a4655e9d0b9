# The promises, checked at cf6465b11

An independent checker (a model that wrote none of burst) built commit `cf6465b11` once and ran it as separate processes, on ten saturated cores of a shared machine. Later commits were not run.
Q8's bug [has been fixed since](bugs/cancelled-event-held-back-a-resumed-queue.md), and I14 is now a known issue. [Shorter checks](checks-of-the-fixes-since-ebdd70f1.md#the-final-code) covered the later changes.

In the recorded loads no accepted invocation was lost, no result changed, and no replaced version started. They did expose one new bug, a regression (Q8). Directed scripts showed wrong results in reruns of handlers that make calls (C1).

## What ran

Ten loads recorded **164,800 requests, 43,846 accepted IDs, 45,343 handler runs and 234 faults**, with 1,160 events over 256 KiB and 2,992 administrative changes.
Seven had three stores (one with zones, one with all roles on each node, one without a fault), and three had six stores in three zones.
The history checker reported no violation, and found all 36 errors that were planted in a history. It has no rule on how long an event waits: Q8's bug was found by reading two histories.

| Status | 200 | 202 | 404 | 409 | 413 | 422 | 429 | 500 | 502 | 503 | No response |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Requests | 111,452 | 28,630 | 5,514 | 585 | 1 | 1,157 | 4,007 | 1,058 | 434 | 4,538 | 7,424 |

| Fault | Count |
| --- | --- |
| A node killed (12), in a crash loop (11) or terminated (2) | 25 |
| A node paused, with or without its sandboxes | 30 |
| A node cut off: both ways (8), one way (19), flapping (3) | 30 |
| One link cut (19); 25% packet loss (7) | 26 |
| Power loss of a store (9), of all nodes (2), of all with one disk lost (6) | 17 |
| A disk emptied (15), rolled back (8), damaged (15), full (8), stalled or slow (4) | 50 |
| A second store crashed (5) or emptied (7) while the first was down | 12 |
| A whole zone cut off (9), paused (7), emptied (6), killed (4), without power (3), rolled back (1) | 30 |
| A drain of a gateway (6), a host (4) or a store (3) | 13 |
| A clock stepped back | 1 |

Beside them ran:

- A load with 48 MiB snapshots: 2,077 results, 12 deploys and 18 faults.
- A rolling upgrade from `ebdd70f1` under load, with a rollback and a second upgrade (1,129 IDs), and the data (2,832 IDs) and backups (810 IDs) of all five releases. All passed.
- Eleven directed checks, of which two failed (I14, C2); about 50 scripts of earlier finds, whose failures are below; and single probes of the APIs, of lost replicas and of the catalog's outage.
  Two of those probes first failed by the checker's own mistakes (a missing flag; stopping two of the catalog's five replicas), and passed once corrected.

**Held** means in this run, within the scope that the evidence names. **Broken** cases were reproduced here. **Broken (known)** rests on `docs/known-issues.md` and was not reproduced; each such issue is listed under the promises that it affects most directly.

## The brief

| Promise | Result | Evidence or case |
| --- | --- | --- |
| B1 A decision within 50 ms | **Broken** | 7 of 33,921 took 51 to 69 ms, on saturated cores; 3 more were at a paused gateway. Known for overloads and slow machines. |
| B2 No accepted invocation is lost | **Broken (known)** | A first store that is rolled back with its old `--stores` loses what it then confirms. Here all 43,846 IDs got a result. |
| B3 A result survives a machine's failure | **Broken (known)** | The same case. Here 100,626 later requests all found their ID. |
| B4 A retry gets the same result, without a second completed run | **Broken (known)** | The same case. Here 51,325 comparisons were identical, and no run followed any of 35,238 saved ones. |
| B5 Only verified snapshots run | Held | 89,917 digests of snapshot memory, and 2,077 with large snapshots |
| B6 After a deploy, only its version starts | Held | 39,188 starts followed the routing |
| B7 Origin reads under 3× a version | **Broken (known)** | When hosts evict a version repeatedly. Here 325 readings were under 3×, and 12 of large snapshots at most 1.0×. No large burst ran. |
| B8 p99 start under 300 ms in a burst | **Broken (known)** | Cold surges, and an overloaded checkout. Not measured here. |

## Faults and zones

| Promise | Result | Evidence or case |
| --- | --- | --- |
| F1 Any one node may fail | **Broken (known)** | The case of B2. Here the cluster was fully replicated again after all 234 faults, and no node panicked. |
| F2 A link fails; all nodes lose power | Held | 13 links between stores and 8 total power losses. A host that cannot start sandboxes was not tried. |
| F3 A zone may fail | Held | 30 faults of a zone |
| F4 A late store is no lost disk | Held | With two stores emptied and the third late, 48 reads got 503, and no loss was proposed. Disagreeing replicas were not tried. |
| F5 A second store may crash after a demotion | Held | 12 such faults |
| F6 A lost majority answers 503 until `accept-loss` | Held | 48 reads got 503, and afterwards their original results |
| F7 Emptied stores start no second cluster | Held | One trial, for 10 s |
| F8 A damaged store gives no answer from the damage | **Broken (known)** | A record that a defect of the database or of memory removes. Here 15 damaged disks caused no wrong answer. |
| F9 Damaged payloads are copied back | Held | 5 times all payload files of a store. Origin chunks were not tried. |
| F10 Shards serve while the catalog is down | Held | Nine stores, three of the catalog's five down: 39 of 39 requests with a scoped token succeeded, `/healthz` passed, and a change got 503 |
| F11 A cut-off gateway fails `/healthz` in about 300 ms | **Broken** | Slightly: 0.32 to 0.45 s when its zone is cut off (it was 2 s). Nine faults of a store failed no gateway's check. |
| F12 A silent host suspends its sandboxes before their reruns | Held | 3,556 reruns and retries |

## Invocations

| Promise | Result | Evidence or case |
| --- | --- | --- |
| I1 200 or 202 is durable, with one result | **Broken (known)** | The case of B2. Here 43,846 IDs, and 44,048 intact events. |
| I2 429 records nothing | Held | No refused request ran, and no accepted ID got 429 (4,007 refusals) |
| I3 A retry after 503 completes once | Held | 4,538 answers of 503 and 7,424 requests without a response; 2,003 native 503s named their ID |
| I4 A retry-after, and 50 ms | **Broken** | As B1. All 7,343 native 429s and 503s had the header. |
| I5 A shown result never changes | **Broken (known)** | The case of B2. Here 89,917 results were intact. |
| I6 Another event under one ID gets 422 | Held | 11,376 repeated submits |
| I7 Results last their retention | Held | At 40 s, none expired early, and 67 IDs were new afterwards. The longest lasted twice that, during outages. |
| I8 One run completes; only a host's fault repeats a success | Held | All 31 repeated successes followed a host's fault |
| I9 Headers describe the completed run | Held | 101,468 error headers and 103,045 version headers |
| I10 Errors have their documented types | Held | 6,217 errors and timeouts; one probe each of memory, an oversized result and an empty event |
| I11 Limits and statuses | Held | 164,800 documented statuses, and 24 unusual IDs |
| I12 Overload refuses the busiest function first | **Broken (known)** | Other functions get 503s as an overload begins, and wrong signatures can displace uploads. Here no call was refused (6,541). Memory was not measured. |
| I13 `--max-concurrency` is exact | Held | 12,964 starts, of which 8,764 filled the cap; a cap of 2 used two sandboxes in three zones |
| I14 Reservations are kept, and the rest is shared equally | **Broken** | Three overloading functions held 39, 34 and 21 of 96 slots for a minute. With equal rates they held 30 to 34. Not a known issue; `ebdd70f1` has it. Reservations held (203 requests without a 429). |
| I15 Short space refuses only new IDs | **Broken** | The errors of two expired queues exceeded `--result-quota`, and 20 of 20 requests of an unrelated function got 429. Known. Eight full disks lost nothing. |
| I16 Lists, logs and failed events | Held | 596 lists, 650 logs and 1,303 events |

## Calls and reruns

| Promise | Result | Evidence or case |
| --- | --- | --- |
| C1 No result contradicts a recorded call | **Broken** | After a lost host, a rerun's new call timed out behind another task's recorded call, and the handler released a paid seat (4 of 4). Calls that differ only in `ClientContext` got each other's answers (3 of 3). `ebdd70f1` has both, and `docs/calls.md` lists both. Further cases with timers are known. The loads' 5,068 calls held. |
| C2 A rerun gets the recorded answers | **Broken** | Deterministic thread pools saved `Platform.ReplayDiverged` after a lost host: 8 of 8 with a failed call, 2 of 30 with timestamps in their writes, and 2 of 56 random pools. The controls of the first two passed. The loads' 564 repeated callers held. |
| C3 A retry repeats only the failed calls | Held | 4,593 successes kept their answers |
| C4 A retry is told from a new call | **Broken** | A retry with another `ClientContext`, after a logged timeout, saved `Platform.ReplayDiverged` and was charged (3 of 3, no fault): **`ebdd70f1` passes**. A retry after a host's pause within a 6 MB answer diverged in 9 of 12; `ebdd70f1` ran that call twice instead. `docs/calls.md` lists both. The loads' 3,037 callers held. |
| C5 A named call has one result | Held | 762 names |
| C6 Calls are queued, never refused | Held | 6,541 calls, and a callee that was paused for 80 s. Mutual waits were not tried. |
| C7 A finished caller's queued call is cancelled | Held | 656 calls. The limit of 64 was not tried. |
| C8 The timeout leaves out platform waits | **Broken (known)** | A hung handler with many threads times out late. Here all 307 timeouts were the handler's. |
| C9 A lost host causes a rerun | **Broken** | The reruns of C2 end in a platform error. Otherwise 171 directed reruns ran once each, and no load exhausted its attempts. |
| C10 An error that lost time caused runs again | **Broken (known)** | An error from a short pause can be saved. Here all 5,910 saved errors and exits were the handler's. |
| C11 Limits of calls; no deadlock on slots | **Broken (known)** | Runaway recursions can stop other functions. A chain of 16 succeeded, and the 17th call was refused. |
| C12 No reuse after an unanswered call | Not checked | |
| C13 A failed `Event` is retried | Held | 242 events, with a delay of 1 s |
| C14 One replay of a failure | Held | 2,522 replays |
| C15 Tries never overlap or follow a success | Held | 4,045 calls |
| C16 The example checkout charges once | Not checked | |

## Queue

| Promise | Result | Evidence or case |
| --- | --- | --- |
| Q1 A queued invocation is as durable as a result | Held | Every load's backlog drained; also in the upgrade's backups |
| Q2 The version is chosen on leaving the queue | Held | 3,644 acceptances, and the starts of B6 |
| Q3 Never early, and in due order | Held | None of 16,743 early; 4,230 in exact order at a cap of 1; 9,154 within 250 ms. Not judged: 28 overtakings beside a fault (9 beside only a host's; the handler's start is visible, its slot is not), and 44 while the checker lacked a CPU. |
| Q4 An expired event has never run | Held | 231 expiries |
| Q5 Requests wait in order, or time out without a run | Held | 3,100 in order, and 88 timeouts; none of 65 overtaken among zones |
| Q6 The queue's quota | Held | 108 of 300 events fitted, twice. The free eighth of the slots was not measured. |
| Q7 One invocation for each due time | Held | 1,285 due times, and 30 across outages and replaced schedules |
| Q8 A pause holds the queue until `resume` | **Broken** | **New, and a regression from `ebdd70f1`.** After a queued event is cancelled by ID during a pause, the function's other events wait up to a minute beyond `resume` (56 s, 2 of 2, no fault; 0.2 s without the cancellation). Nothing is lost. No run got a slot in 629 pauses. |
| Q9 A cancel by ID | Held | 2,772 cancellations. Two runs went on during their host's fault, as documented. |
| Q10 `cancel --queued`, `--all` and `delete` | Held | 277 cancellations and 20 deletions |

## Deploys and changes

| Promise | Result | Evidence or case |
| --- | --- | --- |
| R1 Starts follow the acknowledged routing | Held | 39,188 starts |
| R2 An ID keeps its version | Held | 41,874 IDs |
| R3 No change takes effect after a later one | **Broken (known)** | A change without an ID that a proxy repeats. Here 1,579 lists of versions followed the model. |
| R4 Chunks are on two stores, and spared by collection | Not checked | Only indirectly: versions ran after lost disks |
| R5 Staged versions and canaries | Held | 67 staged; 291 canary runs, where 294 were expected |
| R6 A rollback undoes the last change | Held | 139 rollbacks, and one probe of the environment |
| R7 Aliases and retained versions | Held | 179 changes of aliases |
| R8 The current version's settings apply | Held | 479 changes of caps and schedules |
| R9 A deploy resets settings, an update keeps them | Held | One probe each; not the 409 |
| R10 A change takes effect once | Held | 978 repeats |
| R11 A foreign or reused change ID gets 400 | Held | One probe each; not a revocation before the commit |
| R12 A rollback needs an ID or the expected version | Held | One probe each of 400 and 409; not the 250 ms |
| R13 Env files | Held | One probe of `$` and of precedence; not the limits |
| R14 `ready` and `prewarm` | Held | `ready` when idle, paused, beyond the cap and without space; not `prewarm` |

## Snapshots and runtimes

| Promise | Result | Evidence or case |
| --- | --- | --- |
| P1 Hosts verify each chunk | Held | 2,077 correct results, with two running hosts' caches damaged |
| P2 A sandbox answers as a fresh process | **Broken (known)** | Saved inode numbers; an idle Redis client delays starts. Here snapshot memory held (B5), and three scripts for Java and Ruby passed. |
| P3 State that cannot be shared is a barrier | Held | Eight scripts for Go, Java, Ruby and PostgreSQL; but see P4 |
| P4 Generators are renewed, or a barrier | **Broken** | Go: `rand.NewPCG(1, seed)` in a package variable, with the time in another, gave 10 copies one value (2 of 2). `ebdd70f1` has it. Python's draws differed in 12 copies. |
| P5 A constant seed is kept | Held | Python, Java and Go, one script each |
| P6 Connections are reopened, or a barrier | Held | Five scripts with psycopg and pgx |
| P7 Hooks; P8 no handler runs at deploy | Not checked | |
| P9 Reuse of sandboxes | Held | 3,041 fresh starts with `--no-reuse`; not the freezing |
| T1 Handlers run unmodified; T2 unsafe packages fail; T3 runtimes are pinned; T4 layers; T5 allowed registries; T6 HTTP servers | Not checked | |

## Lambda's API, URLs, network and security

| Promise | Result | Evidence or case |
| --- | --- | --- |
| L1 A retry joins its invocation | Held | In the loads, by `DurableExecutionName` |
| L2 An `Event` is durable; 429 and 500 | Held | In the loads |
| L3 Bad signatures get 403 | Held | One probe, without a signature |
| L4 Management's rights; L5 its changes; L6 versions and aliases; L7 its URLs | Not checked | |
| U1 A URL is off by default | Held | One probe; not `token` |
| U2 A gateway's error means no run | Held | In the loads |
| U3 One response for one key | Held | In the loads |
| U4 Tokens are removed from requests | Held | One header and one URL |
| U5 The event's format | Held | One probe of version, path and source |
| U6 Pages are sandboxed | Held | One probe |
| U7 CORS | Held | One allowed and one other origin |
| N1 Only allowed egress; N3 the error of a denial | Held | One denied connection |
| N2 Egress patterns; N4 connections' behaviour; N5 their limits | Not checked | |
| S1 No access to the host; S2 an unprivileged user; S3 resource limits | Held | Only one probe each of a host's file, the user ID, the read-only root and `--memory`. No test of isolation. |
| S4 Scopes | Held | Three scopes, six operations, two gateways; not the invoke and metrics tokens |
| S5 Creation and revocation hold on every gateway | Held | Two gateways |
| S6 A secret is shown once | Held | The list omits it |
| S7 Only allowed callees | Not checked | |
| S8 Output omits secrets | Held | One update |
| S9 Mutual TLS; S10 join tokens | Not checked | Only that profiles need a token |

## Operations, monitoring and clients

| Promise | Result | Evidence or case |
| --- | --- | --- |
| O1 A backup has all that was acknowledged | Held | Seven backups under load, read back |
| O2 A restore refuses damage and used directories | Held | One probe each; three stores only |
| O3 A restore revokes tokens and closes URLs | Held | One probe |
| O4 A rolling upgrade can be rolled back | Held | Upgrade, rollback, upgrade and `finalize`, which failed beside an old node. The old binary's refusal was not tried. |
| O5 An upgrade by restart loses nothing | Held | All five releases |
| O6 A store's drain | Held | Three under load, and two scripts on the check of room |
| O7 A host's or gateway's drain | Held | Ten under load, and the upgrade's |
| O8 Changing the cluster under traffic | **Broken (known)** | The first store of B2 serves alone. Here three stores were removed and added again. |
| O9 An S3 origin | Not checked | |
| M1 `fully_replicated` | Held | It gated all 234 faults, and was false with one host left |
| M2 The cluster's state | Held | `degraded` with a host down, and `failing` without space |
| M3 Metrics need a token | Held | One probe; not the dashboard |
| M4 The dashboard and alerts; M5 following and exporting logs | Not checked | |
| K1 The Go client's retries; K2 its acknowledgements | Not checked | |
| K3 Commands apply a change once | Held | The loads' deploys and updates during faults |
