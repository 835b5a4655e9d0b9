# Making a version resident on a host

## Problem

A function that keeps ordinary objects has no small working set. With only the deploy's working set, one invocation
of the six 300 MB heap functions faults on 111 to 535 distinct 16 KiB chunks, one after another. The learner published
the pages on which three samples agreed, which left 55 to 79 of them. On 100 two-core machines a start made 26 remote
faults at 11.8 ms, and p99 overhead was 2.5 s.

On those machines CPU is the limit, not the link. A page that has been free for 2 s costs 20 µs to touch, because the
hypervisor has taken it back. One large version costs about 1.7 s of CPU to receive and write, and 2.5 s to decompress and
install. So a fill must not compete with starts, and its order matters.

Figures below are from a shared 32-core EPYC virtual machine with a load average of 20 to 80, unless they say otherwise.
Counts and CPU times are reliable; wall times are upper bounds.

## What the faults are

Each function was restored 30 times from an empty page cache, with a new key each time and without readahead. "Common"
chunks occur in at least half of the traces.

| Function | Pages per invocation | Chunks | Common chunks | Of those, in mapped files | Chunks left after one other trace's first 192 |
| --- | --- | --- | --- | --- | --- |
| inventory (Python) | 175 | 144 | 70 | 30 | 72 |
| venues (Python) | 138 | 111 | 66 | 30 | 47 |
| loyalty (Node.js) | 267 | 220 | 179 | 49 | 78 |
| receipts (Node.js) | 1,411 | 535 | 516 | 74 | 367 |
| cards (Go) | 200 | 172 | 124 | 89 | 53 |
| referrals (Go) | 247 | 216 | 117 | 87 | 129 |

No trace touched a file that the process had neither mapped nor open: 15 of Python's 72 MB. Those get weight 0. They go to the disk
only after the installer has finished, and never to the page cache. Mapped files cause only common faults in Python and Node.js,
which a host pays once, so they rank below all memory.

## Order

The share of the distinct faulted chunks of 30 invocations that the first 10% / 25% / 50% of the stored bytes hold. It replays the
traces above, which also chose the weights, so it is optimistic for other functions.

| Order | inventory | venues | loyalty | receipts | cards | referrals |
| --- | --- | --- | --- | --- | --- | --- |
| File order (versions without a prior) | 20 / 53 / 82 | 20 / 36 / 61 | 14 / 28 / 78 | 21 / 35 / 70 | 9 / 25 / 62 | 13 / 34 / 74 |
| Pointer share, in four doubling steps | 24 / 61 / 81 | 28 / 57 / 89 | 20 / 65 / 83 | 23 / 53 / 79 | 31 / 54 / 73 | 21 / 40 / 82 |
| Pointer share, linear | 33 / 52 / 81 | 40 / 69 / 91 | 24 / 65 / 83 | 20 / 54 / 79 | 29 / 54 / 73 | 10 / 40 / 82 |
| **Linear, per stored byte** | 49 / 65 / 81 | 53 / 71 / 89 | 15 / 67 / 84 | 23 / 51 / 75 | 35 / 59 / 80 | 21 / 43 / 84 |

Ranking gains about 1.7x over the first quarter and little after that: most of the gain still needs most of the snapshot. The prior
misses the best chunks of all. The index arrays of Python's and V8's hash tables hold no pointer and were faulted 27 to 40 times per
1,000 chunks, against 2 to 10 for pointer-rich ones. By content they look like Go's strings, which had 1.

The prior is inside the manifest's tree, not in chunks of its own. An old store's collector would not have known such chunks, and would have deleted them.

## Where the heavy work runs

| Option | Verdict |
| --- | --- |
| A thread at idle priority | Rejected by reasoning. Preempted in Go code, it keeps a processor and delays each stop-the-world pause, by up to a second on a saturated core. |
| Lowering the priority only around each store | Rejected by reasoning. It needs the runtime's private `entersyscall`, and leaves decompression at normal priority. |
| Pausing while starts wait | Rejected by reasoning. It does not see handlers or the network stack. |
| A child process at `SCHED_IDLE` | Chosen. It has its own Go runtime, and chunks reach it compressed, through a pipe. |

Three details were needed. With autogroups, priorities count only within a session, and the sandboxes have another session than the host;
so the installer starts its own, at nice 19, and yields after each chunk. It asks `mincore` before each store, because rewriting a page locks
it, and being preempted with a page of the working set locked would stall every start. And its CPU time counts as idle for the start
queue, which would otherwise take a fill for saturation and refuse starts.

`BenchmarkFill` installs 300 MiB in 16 KiB chunks, into recently freed memory. With `GOMAXPROCS=1` the installer used 0.85 and 0.82 s of CPU,
and with 2 it used 0.75 and 0.73 s: a lone processor is handed off during every long system call. That is 38 µs a chunk, so stores of more than one
chunk, which would save a system call each, were not built. On three local hosts with 1 Gbit/s links, a version of 350 to 500 MB was on disk after
0.9 to 1.7 s and in the page cache after 2.7 to 3.5 s.

The first version installed every chunk with a weight. Schedulers fill up to 16 small versions on a host, and each small Node.js version
would have installed its own 88 MB of interpreter to save about 50 local faults. Code is now installed only beside a larger state.

## Knowing what is resident

Neither the page cache nor the chunk cache reports evictions, and counting what was installed would be wrong after the first one. The host
draws 125 chunks by weight and looks them up in both. The same 4 kB of hashes, in a file, gives the share on disk after a restart without
opening the version. An eviction of under 0.8% of the weight can go unseen.

## Samples instead of the learner

The page cache hides every use after the first, which is why the learner evicted pages to see them again. The order of first faults carries
most of that information: the first invocation's faults are the common ones plus one key's. So a sample is just that list, a host pulls it
from two peers, and nothing is written to the catalog. It halves the faults of a first invocation (the last column above), at the price of
fetching up to 130 chunks that only another key needed. A fixed length of 192 was too short for Node.js, so the first host extends it to
the end of its first invocation. Hosts that inherit a sample do not, or it would grow with every generation.

The first invocation in the whole fleet has no sample, and with 240 small versions those are more than 1% of a burst. Their state is a few
megabytes, so it is fetched in bulk when the version opens. With 1 MiB of state, on an empty host, that cut remote faults per start from 73
to 35, for 2.8 instead of 1.5 MB. The rest are in the interpreter, whose chunks the host's next version finds on disk.

## A cold burst is a convoy

The first runs on 100 two-core hosts had a p99 start of 58 ms when the hosts were filled beforehand, and 3.7 and 4.4 s from empty caches. The fills saturated
both cores of every host, so a remote fault took 49 to 63 ms against a TCP probe of 2.5 ms. Each host's first invocation made over 100 of them in series, on pages
that every later invocation then waited for. Ranking for the long run had been the wrong goal: what counts is the first invocation.

| Change | Gain by itself |
| --- | --- |
| A fault fetches its segment of the chunk table itself. It had waited for the table's subscription, behind the fills. | On one host, 15 of 19 s of fault time were not in a data fetch. The gain was not measured separately. |
| Go's working set extends to the handler's entry. | First invocation of cards: 140 to 69 faults. A small test function has 6 before its handler. |
| A copy is recorded with its timers overdue. V8 posts a delayed task in any copy that starts some seconds after the deploy, which the recording never did. | Node.js: 26 and 27 faults before the handler became 10 and 14. Python: 4 either way. |
| The memory within 64 KiB of the working set comes to the disk when the version opens. | By the traces it holds 82% of loyalty's common heap chunks, 85% of inventory's and 25% of receipts', for 1.5 to 4.5 MB. On loopback, where the invocation outruns it, remote faults per first start fell from 125 to 92. |
| A fill waits up to 1 s for the first invocation, and its installer for the disk stage. A host has at least four processors meanwhile. | Not measured separately. |

Go's dry run had to end at the client context, before the event is decoded, because no event is certain to fail before the handler. Running the handler in a copy
without egress would have recorded everything, but a deploy promises not to run it. The page server decides what a copy reads, so it now serves that copy an
executable with `exit_group` at `runtime.reflectcall` and at the client's wrapper for `lambda.Handler`. Egress is denied as well, in case a later client calls handlers in a third way.

Fault-around of 64 KiB in code was rejected: the common faults in executables are scattered, and it would save 16 to 32% of them for four times the bytes. Pacing a fill by
idle CPU was rejected by arithmetic: without the fill, 20 starts a second with 50 remote faults each saturate two cores too.

## Installing the whole chunk on a fault

By the traces it would save 12 to 15% of a first invocation's faults over installing on the second fault, and 38% for receipts. It costs three more fresh
pages and a thread wake-up on every fault, about 80 µs, to save a local fault of 40 to 100 µs one time in seven. It stays at the second fault.

## Hand-offs in a local fault

A FUSE worker that had read a request woke another to read the next. Now the reader serves a request itself if its chunk is on disk and no
other request is waiting. A watchdog, which runs only while such requests occur, replaces a reader that is still in one after 10 to 20 ms.

| `BenchmarkColdPages/scattered`, two processors, side by side | Wall time per fault | Server CPU per fault |
| --- | --- | --- |
| Always wake a worker; load average about 55 | 104, 125 µs | 91, 109 µs |
| Never (the bound); the same | 59, 55 µs | 41, 37 µs |
| Always; load average about 130 | 198, 202, 142 µs | 57, 55, 50 µs |
| **When the request may wait**; the same | 108, 97, 77 µs | 40, 45, 42 µs |

A remote fault still wakes a worker first.

`internal/host/parallelism` was meant to go once faults were rare. Side by side, with two processors and 9 faults per start, a host used 13.8 ms of
CPU per start with it and 17.3 ms without (one run), so it stays. A fill takes all processors while it fetches.

## Opening a small version

Opening and invoking a trivial function that shares its interpreter with an open version cost the host about 110 ms of CPU for Python and 220 ms for
Node.js, with a profiler running. The profile is flat: working-set packs 21%, faults 16%, receiving and writing the small state 15%.
About half of the working set's pages and a third of the common faults are in the interpreter, so one inode for identical files of several versions would
save about a quarter. It was not built: a stall or a failure on such a page would belong to several versions, and file locks and page-cache
timing would cross between functions.

## Scans

A scan of objects is not sequential in the file, so readahead does not see it. The host now fills a version once an invocation has faulted on
2% of it. Sequential readahead goes through the bulk path, in windows of up to 8 MiB.

The first version of that gained almost nothing: 66 µs a page, against 110 without it. The storing thread caught up with the reader,
blocked on the page that the reader had locked, and woke only after the reader had locked the next one. The two then walked the file in
lockstep, with a fault on every page. A window now skips any chunk on which the reader has faulted: 25 µs a page.

| A Python handler reads all of its state once, on an empty host with a 1 Gbit/s link | Before (one run, load average 80) | Commit 863fbe1 (load average 80) | With batched transfers too (load average 45) | Warm |
| --- | --- | --- | --- | --- |
| 300 MiB array; 150 MB stored, 1.2 s of link time | 15.5 s | 3.1, 4.3 s | 1.3, 1.5 s | 0.15 s |
| 520,000 objects in random order; 72 MB stored | 23.2 s | 6.3, 7.1 s | 4.7, 5.3 s | 2.1 s |

The warm scan of objects is slow because every reference count copies its page. The cold one first makes 770 remote faults, and then local ones until
the installer has caught up.
