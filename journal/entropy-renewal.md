# Renewing random state in a copy

## Problem

After one `nanoid()` at import, 40 calls gave 10 distinct ticket codes. The bootstraps reseeded only the default
generators. A survey that uses each common library at import showed two kinds of fault. With the old process ID, static
OpenSSL, Python's `bson`, Ruby's OpenSSL and .NET's `RandomNumberGenerator` each gave 1 distinct value in 100 copies; the
new process ID alone fixed those. The rest keep a pool, a generator or a per-process value that no fork would renew either.

## The principle that was rejected

Overwriting every buffer that was filled with entropy needs no knowledge of libraries. But a key, a salt or a Zobrist table
looks the same as a pool, and initialization may have derived data from it. Renewal would turn a correct program into a
wrong one. So state is renewed only on positive evidence that it is a generator or a pool, and everything else is
reported. Tests hold both sides: copies must differ, and keys and constant seeds must survive.

All searching happens at deploy. Minor faults up to the handler, `BenchmarkFirstInvocation`, 60 copies a run, alternating,
on a 32-core virtual machine at a load average of 100 (times were noise):

| | Python | with `random`, `ssl` | Node.js |
| --- | --- | --- | --- |
| Before | 201, 197, 203 | 291, 299, 299 | 303, 301, 325 |
| After | 202, 203, 203 | 285, 289, 293 | 314, 324, 312 |

These functions have no pool. Each pool or generator adds one refill to a start; that was not measured. Observation slows
initialization's draws, in CPU time against the same loop in a copy: 200,000 `uuid4` took 2.9 s against 0.6 s, and 10
million `Math.random` 0.8 s against 0.2 s.

## Python

Wrappers record seeds during initialization and are removed before the snapshot. A `from random import random` keeps its
wrapper, so wrappers are `functools.partial` objects whose target is then set to the built-in. A finder installs them
when `random` is imported; importing it eagerly would make every function pay for reseeding. NumPy's generators carry
their `SeedSequence`, so one heap scan at deploy finds them. Unpickling seeds one from entropy and then overwrites its
state, which would look like a variable seed; such draws are excluded.

`random.seed(42)` used to be overridden, as `fork` does. It is now kept, because a fresh process keeps it.

Calling `PyOS_AfterFork_Child` was rejected: it deletes the other threads' states, and `threading`'s hook marks them as
stopped, while a copy still has them. Only hooks registered outside the standard library run. `pthread_atfork` handlers
make the same assumption, and glibc has no way to call them. The new process ID has one cost: up to Python 3.11, asyncio
ties a thread's running loop to it. A callback pauses each background loop across the snapshot and sets it again.

## Node.js

Matching package names or wrapping exports fails for bundles, which are the usual way to ship. The source around the call
survives minification: a pool's refill is next to an assignment of 0 to its offset. Buffers that are refilled in place are
overwritten, which the library itself does at any time. Other state is in closure variables, which only the inspector
reaches: the wrapper pauses with `debugger` and compiles a setter in the caller's frame.

- The first version paused once for each distinct stack, and missed a second `hexoid()` instance that was called from the
  same loop. It now pauses at each draw, up to 300 for a site, and finds duplicates by writing a marker.
- The first rule for a replaced pool also matched a key that rotates after a number of uses. The pool must now be indexed
  by the offset.
- `uuid`'s v1 takes its node ID from a pool that may be full already, so no draw marks it. `Date.now` is observed for it.

V8's startup snapshot callbacks were considered, since `bson` 7 registers one. No other surveyed library needed them.

## Go and other native code

| Way to observe | Verdict |
| --- | --- |
| Seccomp notification for `getrandom` | The filter is shared, so every copy would pay. Go 1.24 uses the vDSO, and a clock seed makes no call. |
| `SECCOMP_RET_TRACE` for the boot | Subprocesses inherit it and would get `ENOSYS` once detached. |
| `PTRACE_SYSCALL` | Two stops for each system call of initialization, and blind to the vDSO. |
| Hardware breakpoints (adopted) | The boot is traced already. They write no memory and are not inherited. There are only four. |

The first two were not built. `PTRACE_SYSCALL` was added later for the first 10,000 calls, because no breakpoint sees a
read of `/dev/urandom` or a direct `getrandom`. Tracing from the start made 3,200 to 3,900 stops, and took a small Python or
Node.js snapshot from 0.3 and 0.4 s to 1.0 s, on a 32-core virtual machine at a load average of 40. Those interpreters are now
traced only after they open a random device or a library of the package: 0.35 and 0.43 s. A Go snapshot has about 800 stops, and
takes 0.6 s in place of 0.5 s. Go's function table gives the addresses in stripped programs. A source's memory may have
been freed, so it is renewed only if all 607 words continue its seed's sequence.

- "A large seed after a draw in the same function is that draw" renewed a constant seed in the first test. Reading the
  draw's buffer later missed 1 deploy in 4, probably because the stack moves. The tracer now supplies 8-byte draws itself.
- A Go function starts again after it grows its stack, so one call can hit a breakpoint twice.
- Searching backward for the line of an inlined call gave wrong lines, so such a frame has only its function's name.
- Ruby reseeds a generator whose `next` pointer is null, so clearing that word costs a copy nothing. Debian's build calls
  `getentropy`, not `getrandom`, which was the first guess.

Java and .NET keep their default generators in a managed heap, seeded from the clock or `/dev/urandom`. At first neither
was renewed; see [refusing-random-state.md](refusing-random-state.md).
