# How the benchmark measures

The benchmark has to give a latency that the cluster cannot improve by hiding work, and check every
answer of functions with 300 MB of state, from a generator that may itself be short of CPU.

## Where a start ends

| Option | Why not, or why |
| --- | --- |
| The cluster's `Burst-Start-Latency-Ms` | It begins at the gateway and ends when the host writes the event. It misses the client's queue, refused tries, and the page faults between that write and the handler's first line. |
| Entry time in the answer, minus the scheduled send time | Chosen. It needs a common clock: across machines each response carries the host's offset from cluster time, and the generator estimates its own. |

A rerun's answer only has the second entry. Counting that as the start would charge the time for which
the first run had been running, so on a fleet of four hosts the p99 would measure the crash time and
nothing else. Reruns use the cluster's figure for the first entry, and stay in the overhead unchanged.

A 503 has no `Burst-Accept-Latency-Ms`. The first version recorded no decision time for it, which left
the slowest decisions unchecked. The generator now times a 503 itself, from the request's last byte.

## Checking answers without the state

Every page is a function of the seed and its index: 1,600 bytes of SHAKE-128, which both standard
libraries have, and a constant. The answer combines the CRC-32 of whole pages, so one wrong byte in a
page that was read is seen. The checker keeps 4 bytes a page. A small alphabet would look more like
real data, but its ratio depends on the compressor's entropy coder; a random prefix gives 2.5x with any.

Wrong guess: the Go example first called `sha3.SumSHAKE128`, which allocates 1,600 bytes a page. With a
300 MiB live heap the collector never ran, so the garbage was in the snapshot: 522 MB, stored as 280 MB,
a ratio of 1.9 and outside the profile's rule. Reading the stream into the page allocates nothing, and a
test now asserts that.

## A Go function without a Go toolchain

| Option | Result |
| --- | --- |
| Python only | The profiles need two functions, and a multi-threaded Go process is the harder restore. |
| Embed the source and run `go build` | Needs a toolchain and the module proxy, which benchmark machines lack. Not built. |
| The `burst` executable is the `bootstrap` | Chosen: one path everywhere. It costs a 38 MB executable in the image and about 10 ms of package initialization, once, at deploy. |

## The generator's own cost

Against a stub gateway on loopback, with 4 threads on a 32-core AMD EPYC at a load average of 145 from
other work, one run each:

| Requests/s | CPU per request | Lag p50 | Lag p99 |
| --- | --- | --- | --- |
| 2,000 | 421 µs | 0.4 ms | 2.4 ms |
| 10,000 | 156 µs | 1.3 ms | 152 ms |
| 30,000 | 136 µs | 1,261 ms | 3,440 ms |

So one generator covers `burst`, and `sustained` needs several. That is why a run splits into parts. Parts
share no file: the schedule follows from the seed, and a function's name identifies its state, so the
cluster's own function list tells a part what is deployed. The same list makes the deploy resumable.

## Spare slots on a small fleet

The first real run had 4 hosts and 25% spare slots. The crash took exactly those 25%, 9% of the first
tries got 429, and p99 start was 2.7 s of waiting for slots. A local cluster now also keeps 10% spare
after the crash. From 9 hosts up that changes nothing.

## Overload

`burst bench overload` at `bb9eee5` on an otherwise idle 32-core AMD EPYC: 4 hosts with 10 slots each,
6,000 events of 1 MB in 60 s, links capped at 1 Gbit/s. Three runs:

| Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Goodput | 91.9% | 91.2% | 92.7% |
| Second function, accepted at first try (all 600 finished) | 97.3% | 95.8% | 95.2% |
| Accepted right after the overload | 100% | 100% | 100% |
| Largest gateway / store | 228 / 667 MB | 227 / 533 MB | 228 / 555 MB |
| Decisions over 50 ms without a replication allowance, of 6,610 | 11 | 10 | 11 |

The slow decisions are a miss. At that commit a refused event still crossed the link to the shard's
leader, 430 Mbit/s from each gateway, ahead of small requests. An earlier run with 20 slots, on a busy
machine, gave the second function only 67.5%: a cell under 50 slots kept none for other functions.

## The demo's size

At 100 starts per core on 16 hosts, three demos in a row on a fresh machine gave a p99 start of 489,
22.5 and 13.5 ms. The first is the one that a new user sees, probably because a virtual machine's
untouched memory is slow. The demo now uses 40 starts per core and at most 8 hosts.
