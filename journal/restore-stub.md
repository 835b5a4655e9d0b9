# Restoring through a system call interpreter

## Problem

A restore must replace a whole address space, rebuild threads with their old IDs, and enter six namespaces, in about a
millisecond. Go cannot run code between `fork` and `exec`, cgo is not allowed, and forking the host copies its page
tables and descriptors.

## Options

| Option | Verdict |
| --- | --- |
| Re-execute the Go binary as a helper, which executes a stub | Not built. Every start would pay for an `execve` and a Go runtime, and every host for a second Go process. |
| One template process for each version, forked for each copy | Not built. It does nothing for a host's first start, which is the one that matters, and there are 6,000 versions. |
| One interpreter for everything | Chosen. |

The stub is a loop that executes a linked list of 64-byte system call records. It has no stack or heap. The host writes
it into a memfd as a three-page ELF file, and then sends it programs. The launcher's own setup, the fork of a sandbox, its
init process, a fresh boot and a restore are all such programs, built in Go. There is one piece of assembly, and a failed
call reports its own record, so errors name the call and its path.

A sandbox is forked before it is needed, without knowing its function. The restore itself has no `execve`.

## Decisions inside it

**Two processes for each sandbox.** As PID 1, a function would ignore `SIGTERM` from itself and collect orphans as
zombies. The init process shares the launcher's memory, so it costs a task and no page tables. It also polls a pipe from
the host, which is how sandboxes die with the host (`PDEATHSIG` follows a thread, and Go retires threads), and two
eventfds, which is how `Suspend` reaches subprocesses that left the process group.

**The order of namespaces.** Choosing thread IDs with `clone3` needs a capability in the user namespace that owns the PID
namespace. Mounting needs one in the host's. A multi-threaded process cannot change user namespace. So init
creates the user and PID namespaces together, the function's process is forked into that PID namespace as real root,
sets up its mounts, and only then joins the user namespace.

**An inherited filter with a cookie.** Installing a seccomp filter cost 368 µs in the prototype and inheriting one 7 µs.
The inherited filter must let the stub mount and clone. Matching on the instruction pointer fails, because a function can
map its own code at that address after an `execve`. The filter instead passes any call whose sixth argument is a random
value held in a register.

**No `pivot_root`.** It walks every thread of the machine. The root is mounted over a tmpfs that holds only `/dev`, so
there is nothing to escape to.

**A barrier before resuming.** The program stays in the copy's memory. Without a barrier, a resumed thread could rewrite
the instructions of one that still has capabilities.

## Bugs

- **Deploys hung under load** (1 of 5 Go builds, 2 of 8 Python builds, at a load average of 2,000). The first guess was
  that `SIGSTOP` from a lapsed lease confused the tracer. Reading the code showed another cause: the tracer waits on the
  process group, and a sandbox that had only just been forked did not lead one yet. `waitid` said `ECHILD`, the tracer took
  that for an exit, and nobody served the stopped process. `Snapshot` now waits for a "prepared" message.
- **Handlers saved socket errors as results** (853 invocations in a nine-minute fault run). The seccomp listener's `poll`
  returns `POLLERR` when a signal interrupts its wait for a lock. I had handled that in my own `poll` call, but Go's poller
  saw it too and marked the descriptor as unusable for good. Closing the listener then made the kernel fail every notified
  call. The listener now has its own blocking `poll` and never gives up. For the same kind of fault, a host that cannot
  create a socket now kills the sandbox instead of returning the error to the handler.
