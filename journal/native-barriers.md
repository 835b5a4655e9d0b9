# Barriers for the draws of Go, Java, .NET, Ruby and C

## Problem

A deploy guessed from one run whether a draw was a key or a seed, and searched code and files for literals to tell a
constant seed. Each wrong guess was a wrong answer: a generator that repeated in every copy, or a derived constant that was
renewed. Draws after 10,000 system calls were not seen, and the renewal of Ruby's generators wrote into freed memory.

## Decision

- **A draw is a barrier** unless it is in `entropy/allowlist.go`, or is exactly the seed of an unused Go source.
- **Two initializations classify seeds.** Go and `srand` give the seed, and the others a digest of the state. If all
  recur they are kept, and if none does they are renewed. A mixture is a barrier, because `time + index` makes most
  variable seeds recur. `srand` has its own verdict, as there is one such generator. A reading of the clock in
  milliseconds or finer needs no second run. One in seconds does: a setting can be the time of the deploy.
- **A used generator with a variable seed is a barrier** in Go and C, since an instance ID may have come from it.
- **Every limit is a barrier.**
- **Nothing writes Ruby's heap.**
- Pools of `bufio` and `google/uuid` are still renewed, although filling one is a barrier. Someone who accepts one shared
  UUID does not expect the next 15 to repeat.

## Seeing every draw

A filter with `SECCOMP_RET_TRACE` stops the build at `getrandom`, `open` and `connect`. Subprocesses inherit it, and a copy
never has it. BPF cannot tell which file a descriptor is, so there were three options for `/dev/urandom`:

| Option | Outcome |
| --- | --- |
| Trace every `read` | Rejected: a stop for each block of a large download |
| Move the descriptor into a traced range | Rejected: `open` would not return the lowest number |
| Add a filter for that descriptor to all threads | Chosen. The sandbox now allows `seccomp` with exactly those flags. |

The vDSO's `getrandom` is patched to fail in the build, so Go and glibc fall back to the system call, and `RDRAND` and
`RDSEED` are hidden where `CPUID` can be trapped. Neither applies to a subprocess after its `execve`, but the vDSO takes its key
through the system call. Breakpoints in libc remain because they show the exact caller, while a stack has stale addresses. Java's caller
comes from the interpreter's frames.

## Wrong guesses

- Ruby's hash seed has 24 bytes, not 16, and `securerandom` draws one byte when it is loaded.
- `Random.new(42)` in Ruby 3.1 draws a seed first and then replaces it. It cannot be told from `Random.new`, so it selects `exec`.
- A test for 240 distinct byte values alone took over 300 ranges of Ruby's heap for generators. It also needs few zero bytes.
- .NET calls `srand` with a variable seed and then `rand`, and a program with `HttpClient` draws two GUIDs. Without entries for
  them, no .NET function had a full snapshot.
- pgxpool draws the jitter of each connection's lifetime.

## Limits that no platform can remove

`x = now()` is a timestamp or a seed, depending on what a handler later does, and both programs have the same initialization.
The same holds for the process ID, and for a function of either that is equal in two runs, such as the date: no finite number of
runs tells it from a constant. Java's `Random` and `ThreadLocalRandom` are such functions of `nanoTime`. Only `exec` is safe for all
of them, and would cost every function with a log line its snapshot.

## Open

OpenSSL, SQLite and .NET's `Random` draw one seed, and serve both their library and the function from it. Their state is renewed,
but a value that the function took is shared. Java's `SecureRandom` likewise buffers a few bytes after TLS has drawn. Seeing those needs breakpoints
in libraries that are loaded late, or in managed code.
