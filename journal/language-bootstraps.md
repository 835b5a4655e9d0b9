# Our own Python and Node.js bootstraps

## Problem

Everything between the restore and the handler's entry runs in every copy, and each page that it touches is a
fault and, on a cold host, bytes on the wire. AWS's runtime clients need a compiler, make their restore calls
through `http.client`, and do not reseed anything. So the bootstraps are ours: a blocking descriptor, one write
for the result and the next poll, and as much as possible done before the snapshot.

They wait in `/restore/next` rather than `/invocation/next`. That adds a local round trip, but reseeding and hooks
then run while the ledger commits the acceptance, before the event exists.

## What each change gains alone

`go test ./test/corpus -run xxx -bench FirstInvocation -benchtime 150x`, on a 32-core AMD EPYC virtual machine whose
load average was between 40 and 600. Times from such runs are noise (2.8 to 4.3 ms for Python, 4.3 to 10 ms for
Node.js in the first table), so the measure is minor faults at the handler, restore included. Repeated runs of one
build differ by up to 10 faults for Python and 25 for Node.js.

| Build | Python | with `random`, `ssl` | Node.js | with a 1M-object heap |
| --- | --- | --- | --- | --- |
| Reference, two runs | 210, 201 | 281, 283 | 344, 335 | 388, 363 |
| No warm-up of the invocation path | 242 | 322 | 373 | 407 |
| No reseeding (wrong answers) | 198 | 213 | 304 | 334 |
| No `gc.freeze`, no `gc()` | 206 | 285 | 314 | 367 |
| Default V8 thread pool | | | 347 | 401 |
| Bytecode flushing allowed | | | 338 | 371 |
| `--no-lazy-feedback-allocation` (not adopted) | | | 342 | 362 |
| `--no-lazy` (adopted) | | | 282 | 302 |

- Warm-up saves 30 to 40 faults. Python's specializing interpreter writes into the bytecode that it runs.
- `gc.freeze` and `gc()` gain nothing here, and `gc()` costs up to 30 faults. Both guard against a collection that
  this benchmark does not trigger. One Node.js snapshot of a 1M-object heap was taken during incremental marking,
  and every copy paid 48 ms and 10 MB to finish it. For `gc.freeze` and `--no-flush-bytecode` we have no measurement.
- `--no-lazy` matters most for real code. In a plain process, ESLint's first call fell from 26 to 5.6 ms, for 78 ms
  more initialization and 2 MB more heap.

Node.js loads `fetch` at first use, and any V8 flag, `--max-old-space-size` included, invalidates the code cache
of the built-in modules.

| Before the snapshot | Faults, handler with `fetch` | Faults, handler without |
| --- | --- | --- |
| Nothing | 4,425 (118 ms) | 285 |
| A complete `fetch("data:,")` | 714 (8.8 ms) | 358 |
| Only load the module (adopted) | 815 | 308 |

## A dry run at deploy

Without a warm-up event the recorded working set ended where a copy asks for its event. In an `onsale` run on 512
hosts, everything from there to the handler was fetched one fault at a time, and p99 start was 774 ms. No handler may
run at deploy, so the bootstraps run a stand-in that uses the common parts of the interpreter. In Python it also reads
the handler's code objects. No event is certain to stop short of the handler in a `provided` runtime, so it has none.

Compressed bytes for the `seat-hold` examples with 1 MiB of state, one deploy each. "Left to fault" is what a real
event then added to the working set.

| | Working set | Left to fault |
| --- | --- | --- |
| Python, no dry run | 316 kB | 662 kB |
| Python, dry run | 1,277 kB | 56 kB |
| Node.js, no dry run | 768 kB | 1,908 kB |
| Node.js, dry run | 3,597 kB | 99 kB |

The stand-in was written with these examples in view, so other handlers will have more left. It also reads 36 to 38%
more than the real event needs, which is why a deploy with a warm-up event skips it.

## Reseeding OpenSSL in Node.js

OpenSSL reseeds when the process ID changes, but a copy has the same ID in its own namespace, and JavaScript has no
`RAND_add`. Replacing `randomBytes` would leave key generation and TLS randoms identical. The options were a
different process ID in each copy, which leaves stale thread IDs in libc, or an addon, which normally needs a C
compiler. The addon is under 100 bytes of machine code, so `bundle` assembles the ELF file itself.

`Math.random` is replaced by xoshiro128**, seeded at first use. `randomUUID` bypasses its cache. `randomInt` has a
cache too, which is drained at its first use in a copy.

## What failed

- A Node.js copy went straight from the blocking read to the handler, so `fetch` reused a pooled connection from
  initialization and got `EPIPE`. The event loop now polls twice after a restore, but only if the snapshot had a socket.
- Python's default `ensure_ascii` made a 4 MiB non-ASCII result exceed the 6 MiB limit.
- The first limit on a restore was Lambda's 10 s. At a load average above 1,000, healthy restores exceeded it and
  were rerun, which adds load. It is now a minute; only a hook that hangs should reach it.
