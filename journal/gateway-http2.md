# An HTTP/2 server of our own

## Problem

The goal is 0.25 ms of CPU for each invocation in gateways and schedulers, and a refusal at a tenth of an acceptance's cost.
`net/http` passes each HTTP/2 frame through three goroutines, writes headers and body separately, and starts a handler before
the application can say no.

## Options

A throwaway server whose handler only waits 1 ms, on a busy 32-core EPYC virtual machine, one run each. CPU for each request:

| | 5,000 a second | 40,000 a second |
| --- | --- | --- |
| `net/http`, HTTP/1.1 | 132 µs | 76 µs |
| `net/http`, HTTP/2 | 331 µs | 229 µs |
| The same with buffered reads | 189 µs | 270 µs |
| `x/net/http2`'s framer, one reader, one shared write | 87 µs | 59 µs |

I read that as a factor of three or four. It was mostly the busy machine, which punishes hand-offs. In the real gateway, the same commit
with either server, three alternating runs:

| | `net/http` | Ours | Gain |
| --- | --- | --- | --- |
| Two 8-core gateways on separate machines, 10,000 invocations a second | 361, 376, 369 µs | 287, 291, 274 µs | 23% |
| One gateway on the idle EPYC, known IDs, 5,000 a second | 357, 343, 340 µs | 244, 238, 249 µs | 30% |
| The same, 25,000 a second | 194, 200, 197 µs | 136, 137, 135 µs | 31% |

That gain alone would not justify replacing a library on a public port. Overload does. The alternative is `net/http` behind the
gate that HTTP/1.1 uses (`gateway-admission.md`), refusing after 10 ms. With `GOMAXPROCS=2` and 60,000 requests a second offered
for 3 s, on the busy machine, alternating:

| | Served a second | Median response | p99 |
| --- | --- | --- | --- |
| `net/http` and the gate | 2,700; 3,100; 2,700 | 3.5; 2.6; 2.2 s | 6.9; 5.3; 4.5 s |
| Ours | 23,500; 25,500; 25,000 | 18; 18; 19 ms | 56; 56; 61 ms |

A refusal through `net/http` costs nearly as much as an acceptance, so the refusals alone exceed the gateway's capacity.

Two smaller changes are included in "ours", and were seen only as shares of a profile: growing the handler's stack once (6%), and
keeping unique header values out of the compression table (3%). Not built: skipping the wake-up at acceptance, which would help
only handlers shorter than the deadline.

## Checks

- h2spec passes 140 of 145 over TLS. Three failures are frames on a closed stream, which the server discards, and two are the
  deprecated priority scheme.
- curl, Chromium and Node.js work over TLS. Node.js emits no `close` for an upload that was answered early and reset without
  an error; it does the same with `net/http`.
- The tests compare requests and responses with `net/http`'s, and cover rapid resets, floods of CONTINUATION, PING and SETTINGS,
  a slow reader, and arbitrary frames.
- One bug was found under load only: a refusal could stay unflushed, because the reader compared the buffer's length across an
  unlock. It showed as 1 missing response in 120,000.

## No compression of response headers

`hpack.Encoder` searched two tables for each of a response's 12 fields, which was 11 to 12% of a gateway's profile on separate machines. The server now
writes plain literals, about 300 bytes more for each response. The gain alone is inferred from that share. h2spec was not run again.
