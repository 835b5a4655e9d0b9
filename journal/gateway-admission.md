# The gateway's stream, and pushing back

## Problem

At 15,000 invocations a second the cluster's goodput halved, the median decision took 12.6 s and a gateway grew to 2.5 GB.
Each request was a gRPC call with its own timers, and nothing bounded the small ones.

## One stream to each store

A try now ends as answered, certainly unrecorded, or open in one Raft term, and the store rejects a call of another term. Two
things follow. A refusal from a later term is final, where it used to become a 503. And an ID that the gateway drew gets 429
whenever no try is open. A store that is silent for 35 ms gets one call in each 35 ms, which replaced the outage probe and its
timer. Every event above 16 KiB is offered first, which replaced the memory of recent refusals.

One budget replaced those for events and for results, and also charges 16 KiB for each undecided request. A request beyond
it keeps only its hash. That costs the same read as discarding the body, and gives a known ID its result instead of a 503.
The window of result parts and the bound on URL lookups stay: they protect a store's link and CPU, not the gateway's memory.

Gateway CPU at 10,000 a second on two 8-core machines: 0.6 ms before (with the schedulers), 0.37 with the stream alone, and 0.28
with `gateway-http2.md`. The schedulers add 0.03, so the goal of 0.25 is missed. A quarter of what remains is Go waking
threads, once for each packet that finds the process idle. At 25,000 a second it is 0.17 ms.

## When the gateway itself is the limit

The window of [gateway-window.md](gateway-window.md) has since replaced both mechanisms of this section.

Method: one gateway, one store, and an open-loop generator of raw HTTP/2 frames on 32 connections, or 2,000 HTTP/1.1
connections, on a 32-core EPYC virtual machine. Requests repeat 50 completed IDs, so the gateway is the limit. Three runs each.

My first guess was that a gateway need not shed: through a handler, a refusal costs it as much as an acceptance. But saturation
did not just slow it down. The goroutine that reads a store's replies waited behind the new requests, and 99% got 503 (one run
on a busy machine). So the queue has to leave Go's scheduler, and a refusal has to happen before the handler.

| Option | Verdict |
| --- | --- |
| A controller that lowers each function's quota while the delay is high | Not built. Clients that retry at once keep the delay high, so it would drive goodput to its floor. |
| Refuse every request that is late | Not built, for the same reason. |
| A lookup without a handler, so that a known ID is never refused | Not built: a second implementation of the native API. |
| **Admit while few handlers are runnable; otherwise wait, and refuse from the headers once late** | Chosen. It never idles a core, so it cannot collapse. |
| The same, yielding after every 8 refusals | Worse: at 150,000 a second on 2 cores the median went from 18-24 to 268-644 ms. |

HTTP/2 with `GOMAXPROCS=2`, where capacity is about 33,000 a second:

| Offered | Served a second | p50 / p99 / p99.9, ms | Peak memory |
| --- | --- | --- | --- |
| 35,000 for 3 s | 32,700 to 33,900 | 7-11 / 28-44 / 35-59 | 213 MB |
| 105,000 for 15 s | 32,100 to 37,100 | 18 / 42-49 / 53-66 | 231 MB |
| A second function beside that, 200 a second | 99.6 to 100% | 7-9 / 47-56 / 62-79 | |

A refusal costs about 4 µs there and a served request about 55 (solved from two loads). The p99.9 misses 50 ms. The median is
above the 10 ms limit probably because a read's timestamp is that of its last packet.

**A convoy.** With 8 cores at 100,000 a second, two runs of three still collapsed: over 70% timed out. A goroutine dump showed 8,000
handlers waiting for the ledger connection's mutex. They had started, so admission no longer counted them. A handler now counts until
its first call of `Done` or its first wait for the client, and that mutex no longer covers encoding or waking. With both,
99.3% or more were decided by the store at a p99.9 of 41 ms. I did not measure the two apart.

**HTTP/1.1** has no reader to refuse in, and its collapse has another cause: the poller serves 2,000 ready sockets before the
store's. A gate admits 16 requests for each core in each pass of the poller. On 2 cores at saturation, 14 to 61% were served
before and 99.98% or more after, at 20,000 to 22,000 a second and a median of 130 ms. So it stays late instead of refusing. Eight cores
served 56,000 to 60,000 a second.

On separate machines, one 8-core gateway at 82,000 requests a second kept its memory at 334 MB and completed 30,000 a second, but
only 17% of the decisions reached the client within 50 ms. The gateway had 4.6 cores there; the network's tunnel and a scheduler took most of the rest.

## A key on a function URL

A proxy that repeats a request on another gateway turns any refusal without a lookup into an error page for a purchase that
ran. Such a request is therefore never refused from its headers, and repeats its lookup while the store sheds.
