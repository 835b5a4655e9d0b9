# Checkpointing a quiet runtime

## Problem

Half of the deploys of a Go function with a 300 MB heap caught a collection in progress, and every copy finished it. True
elapsed time adds a second trigger: Go forces a collection two minutes after the last, and V8's memory reducer has a timer.
Either reads the whole heap, which on a cold host means fetching the whole snapshot.

The checkpoint already waited up to 500 ms for no thread to be runnable. It did not serve the tracer meanwhile, so a thread
that got Go's preemption signal stopped, and counted as idle. That wait now serves the tracer.

## Go

We own no bootstrap there, and binaries are stripped.

| Option | Verdict |
| --- | --- |
| Wait until the process is idle | Ends a running cycle, but leaves the heap anywhere below its trigger, and the forced collection armed. |
| `GOGC=off` | Changes the program's memory use for good. |
| Inject a call of `runtime.GC` | It needs a running goroutine, and the linker may have dropped the function. |
| Find `forcegcperiod` by its value | A program's own `2 * time.Minute` has the same value. |
| Read the variables' addresses from the code, and let the runtime force a cycle | Chosen. |

A stripped binary keeps its function table. `gcTrigger.test` names `gcphase`, `gcPercent`, `last_gc_nanotime` and
`forcegcperiod` in that order, and the last one's value confirms the match. `bgsweep` names the sweep state, and
`gcPaceScavenger` the scavenger's goals. If the code has another form, the checkpoint goes on without this step, which
affects only speed.

The checkpoint sets `last_gc_nanotime` to the distant past, wakes `sysmon`, and waits for the cycle and its sweep. It then
stores 0, which to the runtime means "never collected, force nothing", and the highest value in both goals. The copy's own
first cycle sets all three again.

`sysmon` sleeps for up to a minute and ignores spurious wake-ups. Setting its note races with the runtime's own wake-up,
which throws on a note that is set. Instead the tracer follows the frame pointers and makes `notetsleep` return as it does on
a timeout. My first version did that once, and one deploy of three waited the full 30 s. `sysmon` can be in its short sleep at the stop,
and enters the long one before it tests the trigger. The wake-up is now repeated every 50 ms.

For format 1 the host finds `last_gc_nanotime` in the stored data by the pause history that precedes it, since the function
table would be megabytes to fetch.

## Measurements

Resident memory of a copy one second into its first invocation, with a heap of 150 MB or more and a clock jump of an hour.

| Function | MB |
| --- | --- |
| Go 1.26: idle, collecting at the end of initialization, or with `GOGC=off` | 6 to 8 |
| Go 1.22.12, 1.24.9, and 1.26 as a PIE with cgo, all stripped | 6 |
| Go 1.26, snapshot of format 1 | 5 |
| Python, whose bootstrap already called `gc.freeze` | 17 |
| Node.js 20 with the memory reducer | 198 |
| Node.js 20, snapshot of format 1 | 197 |

Node.js now runs with `--no-memory-reducer`. In format 1 the reducer's timer is already in the heap, and I found no safe
edit. Leaving those copies' clocks frozen would keep them fast and wrong, so they collect once.
