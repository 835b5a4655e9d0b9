# Results by reference, and slow clients

## Problem

An independent check found three faults with one cause: a result travelled as one message, inside the decision.

- At `--link-mbit 1000`, a retry of a finished ID with a 6 MB result always got 503. The transfer takes 48 ms and the
  decision has 35.
- 200 clients on one such ID got 16 results and 8,572 503s, and another function got 11% 503s: the results queued on the
  connection that carries decisions.
- 300 clients that stopped reading took a gateway from 107 to 1,920 MB, for good.

It also found that eleven slow uploads, each charged its `Content-Length` in advance, used up a function's 64 MiB.

## Results

| Option | Verdict |
| --- | --- |
| Send the decision first, and the result after it on the same stream | Not built. It fixes only the first fault. |
| A byte budget for results in the gateway | Not built. Ten stalled readers would hold a function's share, so it needs eviction too, and it is one more limiter. |
| A gRPC stream of parts | Not built. The static stream window is 4 MiB, so each stalled reader would still hold 4 MiB. |
| Ranges of the stored value, with a cache on the store | Not built. Every lookup and every cache miss decodes 6 MB. |
| **Store the body in 64 KiB parts, and read one for each call** | A lookup has constant cost. A reader holds no more than its request headers may, so it needs no budget. |

The reference names the bucket, so the parts of an ID that expired and ran again cannot be mixed with the first run's.
A result that an older release stored whole is rewritten by a command at its first read. Reading its 96 parts from the
whole value would have decoded 600 MB.

Both ends pace the parts. The store's pacing protects its link, and the gateway's protects the link that its decisions
share with the responses.

The parts first had their own table. They moved into the result's bucket because the state checksum drops a whole bucket
without reading it.

Measured on a 32-core virtual machine that other work held at a load average of 39 to 79:

| Test | Result |
| --- | --- |
| 200 clients, one 6 MB result, 1 Gbit/s | All 200 results right, in about 10 s; the link needs 9.6 s |
| Submits of another function meanwhile | 1 of 187, 0 of 192 and 0 of 188 failed. Beside two other test clusters, 23 of 164 failed. |
| 300 stalled readers | 111 to 180 MB, and all were closed after the 30 s timeout |
| `BenchmarkInvocation` with small results, CPU for 30,000, alternating | Before 24.3, 26.8, 25.5 s; after 25.3, 28.3, 25.1 s. About 16 more allocations, for the bucket's byte count. |

The kernel would buffer up to 4 MiB for each stalled connection, outside the process's memory. `TCP_NOTSENT_LOWAT` bounds that.

## Uploads

| Option | Verdict |
| --- | --- |
| Charge bytes as they arrive | Kept, but not enough: a client can stall before its last byte. |
| A shorter timeout | Not built. It fails honest slow clients while memory is plentiful, and still blocks others until it expires. |
| Evict the oldest upload | Not built. On a saturated link the oldest is the one nearest its end, so none would finish. |
| **Evict the upload that has waited longest for its next 64 KiB, if that is over 100 ms** | Slow clients are served until their memory is needed. The 100 ms was not tuned. |

Small bodies had no read timeout at all, on any route. `http.Server.ReadTimeout` covers them, and replaces the event's own
timer. It does not end a request that waits for its result, because the server clears the deadline at the body's end.
`WriteTimeout` would, so writes get a deadline for each step instead.

## Still open

- A signature covers the body, so the Lambda API reads it before it knows the sender, and all its functions share one account.
- Until every store is upgraded, results are still sent whole.
