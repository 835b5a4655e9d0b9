# Admission by bytes

## Problem

Admission counted slots only. With 400 slots and 1 Gbit/s links, 150 events a second of 1 MB filled the stores' links
first. Nothing got a 429, almost everything got a 503 and ran anyway, and a second function with 40-byte events was
starved. An independent check found it. The `overload` profile had hidden it, because its 40 slots fill before the links.

The roofline: a leader sends each event three times, so a store carries 41 MB/s of events and three carry 125 MB/s.

## Method

A local cluster of three stores, two gateways and four hosts with 100 slots each, capped at 1 Gbit/s. For 10 s, one
function gets Poisson arrivals with a 1 s hold, and a second gets 20 small events a second. Nothing is retried. The
machine, a 32-core EPYC virtual machine, was shared with other work (load average 12 to 190), and most rows are single
runs, so small differences mean nothing.

## Options

| Option | Verdict |
| --- | --- |
| A limit in each gateway | Not built: a gateway knows neither the other gateways' traffic nor whether an ID is known. |
| A lower `maxPendingBytes` | Not built: it is per shard, and charged only once the event has crossed the link. |
| One fixed window of bytes in flight | Not built. By Erlang's formula one event at a time refuses 10% at only 10 events a second, and four at a time are 100 ms of queue. |
| **A window that shrinks after a refusal** | Needs no link rate. Alone, it is the "rate unknown" rows below. |
| **A rate of half the link, with the window** | Spaces the events evenly, and gives each function an equal share. The half was not tuned. |

## Events

| Load | Variant | First function: 202, 429, 503 | Second function accepted |
| --- | --- | --- | --- |
| 150/s of 1 MB | Before | 36, 0, 1,529; 19, 0, 1,524 | 7 of 197; 2 of 198 |
| | Rate and window | 630, 815, 0; 616, 944, 0 | 197 of 198; 198 of 198 |
| | Window, rate unknown | 631, 905, 1 | 196 of 198 |
| | **Final** | 629, 853, 0 | 195 of 197 |
| | Final, rate unknown | 580, 953, 4 | 191 of 196 |
| 600/s of 250 kB | Before | 805, 3,772, 1,551 | 120 of 193 |
| | Rate and window | 1,833, 4,093, 144; 2,326, 3,646, 71 | 188 of 196; 198 of 198 |
| | Window, rate unknown | 1,486, 4,109, 285 | 176 of 195 |
| | **Final** | 1,927, 4,142, 0; 1,943, 3,902, 1 | 195 of 195; 196 of 196 |
| | Final, rate unknown | 1,754, 4,209, 0 | 188 of 195; the rest found no slot |
| 60/s of 1 MB | Before | 611, 0, 6 | 188 of 198 |
| | **Final** | 538, 57, 0 | 196 of 198 |
| 20/s of 1 MB | **Final** | 202, 0, 0 | 198 of 198 |
| 150/s of 1 MB, links not capped | Before | 1,543, 0, 0 | 196 of 198 |
| | **Final** | 1,337, 150, 0 | 198 of 198 |

My wrong guess was that one window would suit every size. An event of 250 kB gets no replication time, so twelve of them in
flight missed their 35 ms. The final variant also limits a function to three times the arriving event, and that alone
removed those 503s.

The cost is in the last rows: a tenth of the events are refused near the rate limit, and on a fast link whose rate is not
given.

## Results

150 small events a second, each with a result of 1 MB. Each row adds to the one above.

| Variant | First function: 202, 429, 503 | Second function accepted |
| --- | --- | --- |
| Before | 241, 0, 1,194 | 37 of 198, and no recovery |
| Charge arrivals a moving mean of the results | 505, 350, 686 | 115 of 197 |
| Propose a repeated report once | 310, 70, 1,095 | 50 of 195 |
| Replicate 1 MiB of results at a time | 642, 477, 400 | 145 of 196 |
| Refuse while the function's results queue | 616, 769, 125 | 178 of 196 |
| **Charge the smaller of the last two results** | 625, 776, 59 | 189 of 198 |

I expected the charge to be enough. But 300 invocations are accepted before the first results are known, and once those
queue for 1.2 s, hosts send each again through both schedulers. Proposing such copies once showed no gain by itself, in a
run at nearly twice the machine load. It stays because the copies would otherwise take turns in the 1 MiB. The mean was
replaced because one 6 MiB result would have throttled a function with small results until its next completions.

## `burst bench overload --duration 20s`

Three alternating runs. No decision was late in any.

| | Goodput | Second function at first try | 503s | Decision p99 |
| --- | --- | --- | --- | --- |
| Before (`8b85c50`) | 87, 90, 82% | 94, 95.5, 93% | 13, 7, 22 | 89, 83, 101 ms |
| After | 92, 92, 92% | 96, 96.5, 97% | 0, 1, 2 | 65, 66, 56 ms |

The second function still misses its 99%, now almost only through 429s. With 40 slots these are probably refusals for
capacity; I did not check.

## Still open

- At 150/s of 1 MB, 42 of 853 refusals reached the client more than 50 ms after its last write, though the gateway took at
  most 30 ms from the last byte. The likely cause is the body waiting in socket buffers for the gateway's link, 60% busy.
- A small commit waits behind one large entry in its own log, about 100 ms for 6 MiB. Only replicating payloads outside the
  log would end that.
- Events and results up to 16 KiB are not counted. By calculation, 2,500 a second of that size fill a store's link.
