# Independent check

A model that wrote none of the product listed its promises and checked them from outside. It used only the binary,
`cluster.json` and HTTP. Its client, handlers and history checker share no code with `burst verify`, and are not in the
repository.

## What was promised, and the result

| Promise | Rule applied to the record | Result |
| --- | --- | --- |
| 1. Nothing accepted is lost | Every ID that got 200 or 202, or reached the witness, has a result at the end. | Held |
| 1. A 429 never runs | An ID with only 429s never reaches the witness. No 429 or 404 follows an acceptance. | Held |
| 1. A decision in 50 ms | Time at the client, for events under 256 KiB, outside gateway and whole-cluster faults | 30 of 25,694 were late; the worst took 98 ms |
| 2. One result | Every 200 of an ID has the same bytes, host and attempt. No 202 follows it. Another event gets 422. | Held |
| 2. One completed run | No more runs than `Burst-Attempt`, and no other run reports after the saved one began. | Held |
| 2. Only a host fault reruns | Every second run overlaps a fault of a host. | Held |
| 3. Verified state | The checker recomputes each answer. None is a function error. | Held |
| 3. A deploy replaces the version | No ID first sent after a deploy's or rollback's acknowledgement runs an earlier version. | Held |
| 4. Origin reads under 3x | `origin_read_bytes` of each retained version | At most 2.59x in the fault runs; see finding 11 |
| 5. p99 start under 300 ms | Needs more load than this check could use. | **Not checked** |
| `--slots`, `--max-concurrency`, `--no-reuse` | Overlap of saved runs at the witness; a counter in each handler | Held |
| Copies draw different random numbers | Each run reports a draw from its language's default generator. | No repeat |
| Statuses, headers, error format | Checked on every response | Held |

## Method

An open-loop client sent 20 to 70 new IDs a second over HTTP/1.1 and HTTP/2, to random gateways. It waited, retried,
submitted asynchronously, sent one ID twice at once, disconnected in mid-request, reused IDs with other events and read
old IDs. Events had up to 1 MB, and handlers ran for up to 8 s. After the last fault it read every ID again.

Four functions (Python, Node.js, Go, and Python with a cap of 4) hashed key-dependent pages of up to 47 MiB of state and
of an open file. Some used a worker thread and a subprocess. Each reported its start and end to a witness. About every
5 s one of them was deployed or rolled back, during the faults too.

Faults came one at a time and lasted 0.1 to 12 s: `kill`, `pause` and `isolate` for every role; `wipe`, `corrupt` and an
older copy of the disk for hosts and replicated stores; a kill of every node; `down` and `up`; `drop-caches`.

| Commit | Cluster | Faults | IDs | Completed | Reruns | Deploys, rollbacks | Late decisions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fd379af | A: 4 hosts, 40 slots, 1 Gbit/s | 22 | 6,173 | 5,589 | 53 | 18 | 7 |
| fd379af | B: 3 hosts, 6 slots, 16 MB caches, 200 Mbit/s | 22 | 5,192 | 4,495 | 47 | 18 | 11 |
| fd379af | C: one node of each role | 17 | 1,917 | 1,638 | 41 | 9 | 0 |
| e6b1eea | 2 hosts, 60 slots | 20 | 15,911 | 6,270 | 88 | 19 | 7 |
| e6b1eea | 5 hosts, 5 stores, 3 gateways, 64 MB caches | 20 | 8,747 | 5,693 | 53 | 18 | 0 |
| ac847f3 | A | 22 | 5,393 | 4,945 | 45 | 18 | 0 |
| ac847f3 | B | 22 | 5,572 | 4,955 | 40 | 19 | 4 |
| ac847f3 | C | 17 | 2,141 | 1,768 | 47 | 12 | 1 |
| ac18012, after the last fix | A | 22 | 5,430 | 5,002 | 37 | 21 | 0 |
| ac18012, after the last fix | C | 17 | 2,297 | 1,843 | 50 | 17 | 0 |
| Total | | 201 | 58,773 | 42,198 | 501 | 169 | 30 |

The other IDs were never accepted. Finding 9 kept the two e6b1eea clusters down for 122 s and 40 s. Everything ran on one
shared 32-core EPYC virtual machine, with a load average above 100 at times, so the cause of the late decisions is not
established. A first attempt at the fd379af runs was stopped unchecked, after the driver misread `rollback --json`.

These passed in separate runs:

- About 130 cases of IDs, parameters, size limits, handler crashes and commands.
- 36 concurrent cold starts that each hash 100 MiB, while a host or a store fails: every hash right, origin at most 1.0x.
- All three stores wiped or corrupted in turn, then cold starts with one store down.
- Ten times capacity in 1 MB events for 20 s: memory stayed level, and a second function had 198 of 200 accepted.
  5 of 2,920 refusals took over 50 ms.
- A 1.1 GB package; zips with backslashes, links, a wrapping directory or no modes; threads, SQLite, hooks and dead
  connections in a snapshot; a boto3 retry after a read timeout; reads and connections outside the sandbox.
- The README's cluster commands, `demo`, small `verify` and `bench cold` runs, and the operations guide on loopback with
  a backup restored to new stores. `demo` (290 ms) and `bench cold` (334 ms) missed their p99 overhead goals.

Not checked: real power loss, one-way partitions, full disks, an S3 origin, mixed CPUs, result expiry, the systemd unit
and the test commands in the docs. The checker itself was not run against a deliberately broken build.

## Findings

No finding lost data or gave a wrong answer. Each fix was confirmed with the finding's reproduction.

| | Finding | Outcome |
| --- | --- | --- |
| 1 | An event over 6 MiB got a connection reset instead of 413 from Python's HTTP clients, 10 times of 10. | Fixed |
| 2 | Gateways, schedulers and hosts lacked counters that every node should export. | Fixed |
| 3 | The Lambda API refused a valid bearer token. | Fixed |
| 4 | `rollback --json` printed an array. | Fixed |
| 5 | With the first gateway paused, every client command hung; `deploy` for over 3 minutes. | Fixed: 3 to 4.4 s |
| 6 | With the first gateway isolated, `deploy` took 31 s. | Fixed: 5.2 s |
| 7 | A blocked after-restore hook was rerun every 60 s as a platform failure, despite `--timeout 2s`. | Fixed for Python and Node.js: `Sandbox.Timeout` after 10 s (Python confirmed). Open for `provided`. |
| 8 | `cluster drop-caches` hung while a host was paused. | Fixed: it fails and names the host |
| 9 | Killing a paused host left its stopped child processes. Every later `cluster down` and `demo` on the machine then stalled and failed. | Fixed |
| 10 | The docs did not say that a function retains five versions. | Added to `docs/api.md` |
| 11 | Four rounds of `drop-caches` and one invocation took a version to 3.26x. | Documented limit of promise 4 |
| 12 | At ac18012 the README had a placeholder for its figures, and `docs/performance.md` did not exist. | Fixed after the check |

## Review of changed tests

| Change | Verdict |
| --- | --- |
| f20ab02: the eviction test waits for evictions in every round | Stricter |
| 275bbf8: each test store has its own loopback address | As strict |
| 95b4b74: the scheduler's fake host remembers settled reservations | As strict; no assertion changed |
| 73899b6: the corruption test has no `.blob` case | As strict; such files no longer exist |
| b97f0aa: a bearer token is accepted on the Lambda API | As strict; a wrong token and a missing permission are tested |
| c844181: the simulation's leader confirmation waits for apply | Matches the store's contract. The earlier model was never committed, so it could not be compared. |
| 408c228: CI uses AWS CLI 2.36.47 instead of 2.9.19 | The test is unchanged, but the client that failed it is no longer run. `docs/lambda.md` states that its retries run a function again. |
| beac405: the cached host in `TestIdleSandboxBeatsCachedWorkingSetWhichBeatsColdHost` also runs the version | **Weaker**: it no longer shows that a cached working set alone beats a cold host. Unchanged at ac18012; `TestCachedWorkingSetAloneBeatsColdHost` was added after the check. |
