# Keeping sandboxes within the concurrency cap

## Problem

The [cap](concurrency-cap.md) counted invocations. Placement restored on a quieter host while others had idle sandboxes, and those
keep their connections. On six hosts a cap of 8 held 42 connections, and a database that allowed 16 refused up to 1,016 of 1,600 invocations.

## Options

| Option | Verdict |
| --- | --- |
| Prefer idle sandboxes | A result frees its token before the host's report arrives, so the next invocation still restores. |
| Fixed shares for hosts or cells | Exact, but a function whose hosts are full or excluded would wait beside free slots. |
| A token names its sandbox | Tokens are counts, and move between shards. Naming them needs a replicated record for each. |
| Count in the schedulers, from reports (chosen) | No new message on the start path. |

A cell counts a function's running, idle, granted, prewarming and exiting sandboxes over all versions. At the cap it grants only idle ones.
The tokens guarantee that one exists or soon will, so a request without one waits, and is accepted without a slot if that takes long. An idle
sandbox that is of no use, because of its version or its host, is evicted first. Spare credits take at most half of the cap, or one
store's pool would hold the sandboxes that another's invocations need.

## Several cells

Summaries carry the counts, and each request carries the sum of the other cells. Two cells could use the same remainder, so near the cap only
the function's home cell restores, or the next one if that has no room.

We expected all stores to agree on that cell. In the simulation (192 hosts in 3 cells, 8 stores, a deploy, a crash and a full home cell),
1 of 24 seeds reached 51 at a cap of 50. Stores can disagree while a cell alternates between full and free. Another cell than the home cell
now adds the remainder to its count, and restores 50 ms later, when every store has seen that. All of 240 seeds then reach
exactly the cap, without a refusal.

## What remains

- A host that has lost its schedulers is not counted, and keeps its connections until it learns that its epoch has ended. Waiting for
  it would stop the function.
- Between cells the bound assumes that summaries arrive within about 10 ms. Any excess is evicted at the next request, as it is after the cap is lowered.
- A prewarm of several cells reads their counts once, so it can race with traffic.
