# Making mapped snapshot memory behave as anonymous memory

## Problem

A copy's heap is a private mapping of a file. On such a mapping `MADV_DONTNEED` restores the file's bytes instead of
zeros, `mremap` grows into neighbouring bytes, and `MADV_FREE` and `MADV_WIPEONFORK` fail. The first two give wrong
answers silently.

## Options

| Option | Verdict |
| --- | --- |
| Fail the calls with seccomp | Worked for Go, Node and glibc in the prototype. But the filter cannot tell snapshot memory from new memory, so no copy could ever return memory, and `mmap.resize` in Python would fail. |
| `SIGSYS` and a handler in the stub | Not built. Go installs its own handler, and glibc blocks every signal around the `madvise` of an exiting thread. |
| Notify the host, which injects `mmap` with ptrace | Chosen. |

Most notified calls miss the snapshot's address ranges and continue at once. For the rest the host reads
`/proc/PID/maps`, because the process may have unmapped the range or may be a subprocess. If snapshot memory is really
there, the host interrupts the thread, answers the notification, and makes the thread map anonymous memory over the range
(copying the contents for `mremap` and `MADV_WIPEONFORK`) and repeat the call. A range is converted once.

Each case in `TestMemorySemantics` runs in a fresh process first, so the expected behaviour is the kernel's own.

One difference remains. If a signal handler without `SA_RESTART` runs in the microseconds before the host has received the
notification, `socket`, `madvise` or `mremap` returns `EINTR`. The kernel offers no way to close that window.

## The Go runtime's generators

`math/rand` draws from a ChaCha8 state in each `runtime.m`, seeded from `runtime.globalRand`. Nothing reseeds them, and
stripped binaries have no symbols.

- A scan of all memory for ChaCha8 states would find them, since a state can be verified by recomputing its buffer from
  its seed. It would also find a `rand.NewChaCha8(seed)` that the program expects to be deterministic. Not built.
- Chosen: follow each thread's TLS to `g` and `g.m`, confirm it with `m.g0.m == m`, and look for a verified state inside
  that structure. The global one is the verified state in the data segment that lies between an erased seed and a true flag.

The checkpoint marks each buffer as exhausted, and the restore calls `getrandom` on each seed. If no state is found, the
deploy fails, so a future Go layout cannot silently bring duplicates back.

## The vDSO

The prototype moved the running kernel's vDSO to the old address, which works only if both kernels have the same layout.
Now the old vDSO is stored as ordinary memory with a 7-byte indirect jump at each function. The jumps go through a table
at a fixed address, which the launcher fills once. `getrandom` always goes to the system call, because its per-thread
state has a layout that belongs to the kernel.

The stored code cannot run, since its data pages are gone, so the checkpoint runs each thread until it has left the vDSO.
Testing only the instruction pointer was not enough. One rolling upgrade in about ten had a Go version whose copies exited
with status 2: the collector's preemption signal had interrupted a clock read, and the handler returned into the old code.
That hit 1 of 317 deploys of the payment example on the first release. A function that reads the clock and collects in loops
failed in 31 of 77 deploys there, and in 7 of 49 with the wait for a quiet collector. The checkpoint now also searches the
64 KiB above the stack pointer for a signal frame that returns into the vDSO. A frame on an alternate stack counts only while
the thread is on that stack, because Go's signal stacks lie next to its other stacks and keep their last frame. No deploy of that
function failed in 152 afterwards.
