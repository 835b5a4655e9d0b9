# One budget for a store

This replaces the rate, the two windows and the result limits of `event-byte-admission.md`, the shard's memory limits and two semaphores.

## Problem

Nothing limited small invocations, so at 15,000 a second the median decision took 12.6 s and goodput halved. Large ones had ten limiters.

## Options

| Option | Verdict |
| --- | --- |
| Refuse while the oldest uncommitted proposal is too old | Not built. At three times the capacity, the queue then already holds three times that age. |
| A learned window that one slow commit halves | Not built. A stall at low load would refuse the next burst. |
| **Bytes in flight, cut to throughput × delay while commits stay slow** | One rule for CPU, disk and link. A function may hold twice what is free, which needs no list of active functions. |
| Charge arrivals for their expected results | Dropped. A large result now waits on its host until the store asks for it, so nothing has to be predicted. |
| Large payloads outside the Raft log | Not built. Beside 1 MB events the second function had 97.5% at first try, and those misses were not traced to the log. |

## What counts as slow

Hardware as in `store-loop.md`; one run each.

| Rule | Result |
| --- | --- |
| Mean above 12 ms, twice | At 10,000 a second it refused up to 19% without overload. A reservation then also covered a round trip to the scheduler, and one machine was slow. |
| Mean above 18 ms, twice | No refusal at 25,000. With 45,000 offered, retries at once and a store killed: goodput 37,600, 21% 503s, the second function 71%. |
| **5% above 18 ms, three times** | The same load: goodput 38,200, 9% 503s, the second function 87%. It refused 0.09% at 25,000. Saved results left the loop in the same commit. |

In the last run 96.6% of the decisions reached the client within 50 ms, and service was normal within a second afterwards. The store's own part
was 15 ms on average; gateways and generators were 55 to 60% busy. With `GOMAXPROCS` 2 in the stores, which makes them the limit, goodput was 17,800 of 45,000,
95.1% were on time and the second function had 79%. With `GOMAXPROCS` 1 commits took 21 ms even at the budget's floor, and goodput was 4,200 of 27,000: a
refusal needs a quorum too, and no admission rule shortens that. The goals of 99.9% and 99% are missed.

`burst bench overload` (1 MB events, 40 slots, 20 s): goodput 89%, the second function 97.5%, 5 503s and no late decision at the gateway.

## A slow store, and a retry storm

A second, slower set of machines gave much worse results (18 hosts, 6 generators, 20 s, one run each). 2f3ee6b completed 5,500 of 10,000 a
second there. One store's syncs took 4 to 11 ms instead of 1.3, and its machine was 70 to 80% busy.

| Stores, gateways | Offered a second | Completed a second | First try | Decision p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 3, 2 | 25,000; 35,000 | 12,800; 10,600 | 26%; 23% | 184 / 1,287; 174 / 1,400 |
| 6, 4 | 50,000; 70,000 | 5,500; 8,400, averaged until the retries ended | 22%; 46% | 33 / 2,911; 26 / 3,285 |
| 3, 2, one retry at once | 90,000; the same with a store killed | 28,200; 21,000 | 18%; 15% | 69 / 525; 77 / 477 |

The slow store's commits took 17 to 30 ms whatever it admitted, so the budget fell to its floor of 64 invocations and it accepted 2,000 a
second. The clients of the first two rows retry for minutes, so it then refused 67,000 a second, and their retries saturated the gateways and the
generators. Little's law had been applied to a delay that was no queue. The sign was in every overloaded run: a leader confirmation, which waits behind
no command, took 70 to 90% as long as a commit. The floor is now 48 invocations for each processor. In the model of the tests that admits all of
8,300 a second at 22 ms; **it was not measured on machines**, and neither was scale-out without such a store. The retry-after also grows with the ratio of offered to
admitted invocations, up to 16 times, so that a backlog returns at the square root of its size and not in proportion to it (calculated, not measured; it has moved to the gateway).
Moving leaderships off a slow store would be the better remedy.

## Acceptance without a slot

The leader used to shorten its wait for a slot as commits slowed. With credits that was used for 0.02% of the invocations at 25,000 a second,
but for 2 to 27% under overload, where it costs a second commit and accepts without capacity. The estimator is gone. The fallback
stays for a scheduler that is silent for half of the deadline, where the alternative is a 429 from an idle fleet.
