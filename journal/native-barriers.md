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
- A breakpoint at a Go function's first instruction does not count its calls. The stack check starts the function again after the stack has grown,
  and after a preemption, which a slow tracer provokes. `NewSource(rand.Int63())` then showed two draws and one seed, and selected `exec` in 4 of 150 runs on three overloaded cores.
  Merging equal hits would hide a loop's earlier draws. A breakpoint after the check could be hit twice too, since a signal may preempt there. So it is on the check's branch,
  where no signal preempts and the flags tell whether the call goes on.

## Limits that no platform can remove

`x = now()` is a timestamp or a seed, depending on what a handler later does, and both programs have the same initialization.
The same holds for the process ID, and for a function of either that is equal in two runs, such as the date: no finite number of
runs tells it from a constant. Only `exec` is safe for all
of them, and would cost every function with a log line its snapshot.

### A clock seed with few values

`seed(int(time()) % 7)` has the same seed in both initializations once in seven, and is then kept. 315b97f renewed it if its bytecode
analysis saw the clock in the expression. That is no loss of a guarantee:

- In those two runs the program does exactly what `log(time()); seed(3)` does, whose seed must be kept. More runs only shrink the odds,
  and for `time() >> 30` they do not even do that.
- Among any eight fresh processes, on Lambda too, two have the same sequence, and so do all that start in one second, as in a surge. No
  program can rely on different values.
- The kept sequence is that of a fresh process. The renewed one was that of none.

Taking every small seed for a variable one would break `seed(42)`, and making it a barrier would cost every such function its snapshot.

## Generators that a library shares with the function

OpenSSL, SQLite, .NET and Java draw one seed and serve both their own code and the function from it. The state was renewed, but a key that
the function had taken was in every copy. All four debug registers are in use, so each needed another way to see every draw:

| Generator | What shows a draw | Harmless if |
| --- | --- | --- |
| OpenSSL | The `getpid` by which it detects a fork | The caller of `libcrypto` is `libssl` or `libpq`, or a bootstrap reports it |
| SQLite | It reseeds while its first word is 0, so the host clears that at each read of the seed. That also renews it in a copy. | No frame is the `random` or `randomblob` of its table of functions |
| Java's `SecureRandom` | The host expires the buffer that TLS has filled, which lasts 100 ms | The caller is TLS |
| Java's `Random`, `ThreadLocalRandom` | The JDK's counters give the number of generators, and each first state | Each is found in its first state |
| .NET's `Random` | Each seed is a read of 32 bytes | The thread pool owns as many generators as there were seeds |

Callers come from `.eh_frame`, through Delve's parser. A search of the stack was rejected, since a stale address in `libssl` would pass
for TLS. Sleeping 100 ms at each draw of Java's TLS would have expired connection timeouts.

The first rule for .NET compared each state with its seed, to keep unused generators. It matched none: the runtime XORs the
device's bytes with `lrand48`. So an unused `new Random()` is a barrier too. So is any use of Java's `SplittableRandom` or newer
algorithms, whose seeders do not tell how many values they have given.
