# A window on undecided requests

## Problem

At three times the capacity, with refused requests repeated at once, the cluster kept its goodput but decided late: 18% within 50 ms on 8-core machines,
and 38% at first try for a second function.

Unless stated: AMD EPYC virtual machines whose network is a software tunnel on the same cores; 3 stores and 2 gateways (each beside a scheduler) with 4 cores,
5 or 6 generators and 4 hosts with 8; `burst bench rate-overload`, one run each. Each fleet is other machines, and their virtual CPUs waited for their hosts 1 to 50% of the time.

## Where the time went

At 36,000 a second, 39% were on time.

| Stage | Normal, 12,000 a second | Overload |
| --- | --- | --- |
| Gateways' machines busy | 70% | 90%, under half of it the gateway |
| A 503, mostly a wait in the socket, mean | | 24 ms |
| An acceptance at the gateway, mean | 16 ms | 29 ms |
| Of that: the store's loop; a credit; the commit | 0.3; 0.2; 8 ms | 1; 7; 11 ms |

The generators were 33 to 47% busy. The gateway admitted whatever its handlers could start, so it always ran its machine into saturation, and the tunnel and the scheduler queued
behind it. A request was refused only after it had waited, and the connection's reader waited with it.

## A fixed window

With a limit on undecided requests, and a reader that never waits, the socket queue was 1 ms at every size. Three seconds each, at 36,000 a second:

| Undecided, each gateway | 32 | 48 | 64 | 96 | 128 | 192 |
| --- | --- | --- | --- | --- | --- | --- |
| Goodput a second | 3,800 | 5,300 | 6,800 | 8,700 | 11,600 | 17,300 |
| Decision p50, ms | 15 | 16 | 16 | 20 | 18 | 18 |
| Late at the client, % | 0.11 | 0.25 | 0.19 | 0.43 | 1.4 | 1.8 |

The median hardly depends on the window, because batches grow with it, and neither does the CPU use (68 to 76%). Only the tail does. `--nice 0` made it four times as late.

## What sets the limit

| Option | Verdict |
| --- | --- |
| A target for the median | Dropped. The median of normal load varied between 11 and 20 ms with the fleet, as much as that of overload. |
| A target for CPU use; the Go scheduler's latency | Not built. They find the point of saturation, where 2% are late already. |
| Lower it with each decision over 28 ms, ignoring the slowest store | 99.3% on time at 137% goodput, and 99.9% at 69% with 23 ms. **But it collapsed at normal load**: 13 to 89% at first try in five runs at 10,000 a second. |
| **The same from 25 ms, above a floor for each core that only saturated CPUs lower** | Chosen. On a fleet as noisy, it refused 1,100 of 720,000 at normal load, all in the first two seconds of one run. |

The collapse is the mistake of `store-admission.md` again: commits took 13 ms whatever was admitted, the refusals' retries added load, and the limit stayed at its minimum. The floor
also covers one slow store, so ignoring that store went away. The exception for saturation is for small machines: with all control nodes on two cores, the right limit is about 16.

Each change alone, with seven control nodes on two cores of an idle 32-core EPYC at 6,000 a second:

| Change | Effect |
| --- | --- |
| A refusal waits up to 4 ms for another response to share its write | Goodput 1,530 to 1,700. Kept. |
| The reader also pauses 2 ms | 1,090. Dropped. |
| No adaptive budget in the stores | 2,080. Not kept: it is all that protects small stores from large gateways. |

The window also replaced HTTP/1.1's gate. Such a request waits for a ticket, which keeps its client from sending another. With 2,000 connections and `GOMAXPROCS=2`
on a busy machine it served 23,500 a second at a p50 / p99 of 65 / 370 ms, and the gate 25,000 at 78 / 127 (two runs each).

## Result

`34f5976`, 30,000 a second for 60 s against a capacity of 10,000, on one fleet:

| | On time, % | Goodput, % | Second function, % | Largest store, MB |
| --- | --- | --- | --- | --- |
| Before (`21284de`, 12 s) | 66.6 | 174 | 40 | 426 |
| After | 99.91, 99.91, 99.92 | 170, 155, 173 | 97.0, 96.3, 98.2 | 409 |
| A store killed after 30 s | 99.68, 99.88, 99.91 | 117, 122, 147 | 88.0, 91.3, 96.8 | 506 |

All but one of the second function's misses are 503s, most likely timeouts: it is too sparse for a pool of credits, so it adds a round trip to the scheduler to a median of 15 to 22 ms.
In the worst run one generator had 1.25% late and the other four 0.06 to 0.17%.

With all control nodes on two cores of an idle 32-core EPYC, `--capacity 1000`, three alternated runs:

| | On time, % | Goodput, % | Second function, % |
| --- | --- | --- | --- |
| Before, 10 s | 75.7, 83.0, 99.8 | 174, 212, 290 | 35, 43, 88 |
| After, 25 s | 99.89 in each | 241, 244, 150 | 96.4, 96.8, 98.4 |
| The gateways at nice -20, 15 s; not kept | 100, 100, 99.3 | 182, 204, 102 | 97.3, 94.7, 93.3 |

All but one of the late samples there were in the first second, while the limit fell from its maximum.

**On 8-core machines at 75,000 a second the promise still breaks.** Two runs of 15 s (late from 28 ms) had 89% on time at over 200% goodput, and 97 to 98% for the second function. One of 25 s at `3b0a36a`, on another fleet and with a store
killed, had 73%, 89% and 70%. My guess was a slow generator, but in that run all ten were late alike. In the first two, the gateway's own p99 was under 35 ms, the client's was 111 and 130, and the machines were 60 to 68% busy with
170,000 TCP segments a second arriving. So the window does not see that queue. It is probably in the tunnel, and refusals alone would then fill it. I did not time the sockets there.

## Stalls at normal load

The stalls about every 2 s are Go's collections. At 12,000 a second a gateway collected every 3 s and a store every 1.8 s, and marking took 10 to 30 ms, although a gateway has only 7 MB
live. In a trace, 396 goroutines assisted, and threads stopped for 3 to 7 ms in the middle of short operations. Most clusters of 503s in that run were at a collection.
Flushes took 100 to 250 ms on all three stores at once, and mostly caused none.

| Option | Verdict |
| --- | --- |
| `GOGC=400`; a ballast of 512 MB, touched at the start | No gain that shows beside the machines' noise: 4,066 and 79 503s with the ballast, 695 and 6 without. Dropped. |
| Two Raft rounds for each commit time | The same commit time, 6.6 ms, and 10% more CPU. Dropped. |
| **Timer slack for the runtime's monitor thread**, as hosts had | Stores 0.44 to 0.39 ms, gateways 0.20 to 0.18. Kept. |

So the stalls remain. They cost 0.004 to 0.1% on a quiet fleet. At 25,000 a second on 8 cores, two runs of 60 s had 99.61 and 99.80% at first try, and 99.90 and 99.85% after the first second.

## The first second

A step from nothing is refused in two phases. For 100 ms the function's memory is unmeasured, and a 32 GB host takes 85 runs (300 to 700 refusals at 10,000 a second). On hosts that the steady load
half fills, restores then saturate the CPUs for up to a second. Those refusals named a retry-after of 2 to 3 s, since no slot had been freed yet, and that was the first second's p99 start. It is now about 200 ms.

I spaced the restores of a version while runs under 5 ms were freeing its sandboxes. It changed nothing: 642 to 971 restores against 689 to 938, in nine alternated runs at 9,000 a second, probably
because no run is that short on a saturated host. It was not kept.

## Large payloads

Beside 53 events of 1 MB a second on 8-core machines, a second function had 92% at first try, and the commit of a small result took 9 to 13 ms on average with a p99 over 32, against 7 and under 16. So large entries do
make small ones late. That run does not separate the shared log from the shared 1 Gbit/s links, and they are still in the log.
