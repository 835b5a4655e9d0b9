# A Go heap passes its soft limit while the collector waits for a CPU

Such an exit now [runs again](../one-rerun-rule.md). CI found it: `TestGoCollectsBeforeItReachesTheMemoryLimit` failed once with `out of memory`, in the fresh process and before any snapshot. The program keeps 120 MB and
allocates as fast as it can, with `--memory` 220 and so `GOMEMLIMIT=176MiB`.

## Cause

[The choice of 80%](../memory-size.md) assumed that the heap passes its goal by at most 10%, and rested on 48 runs. That was wrong. With 100 sandboxes and 24 busy loops on 12 cores,
7 of 600 runs were killed. `gctrace` showed mark phases of 100 to 300 ms for under 1 ms of work, and heaps of up to 208 MB against a goal of 164 MB. The handler goes on allocating
while the thread that would end the mark phase waits for a CPU. The same loop as a plain process, outside any sandbox, reached a resident size of 208 MB in 600 such runs.

Giving the handler's thread priority over the others on one CPU makes it frequent without any load.

## Attempts

| Setting | Killed, of 20 runs with that priority | Largest heap of a finished collection, MB | Why it is not the default |
| --- | --- | --- | --- |
| 80% | 4 | 216 | It is. |
| 70% | 1 | 212 | The excess follows the wait, so no margin bounds it. Programs with a large live heap would collect all the time. |
| `GOMAXPROCS=1` | 0 | 178 | The heap still passes its goal, and every Go function loses its parallelism. |
| `GODEBUG=gcstoptheworld=1` | 0 | 162 | With a tree of 270 MB, the longest pause went from 16 ms to 140 to 173 ms in three runs each, at equal total time. It is a debugging mode, and every Go function's timers would feel it. |

The last one avoids the problem.

## Tests

The old test asserted that a soft limit holds under any scheduling, which Go does not promise. It keeps its workload and limit, and now runs the collector with the world stopped, so the peak
depends on `GOMEMLIMIT` alone. It also asserts the limit's value in the program, which the old test checked only by chance. It fails in 5 of 5 runs without `GOMEMLIMIT`, and passed 200 runs
(800 processes) under the load above.

What it no longer asserts was a known failure, until such an exit became provisional. `TestOutOfMemoryWhileGosCollectorWaitsForACPUIsProvisional` now covers it.
