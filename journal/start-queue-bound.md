# Refusing when hosts are out of CPU

[Credits](credits.md) have replaced this mechanism.

## Problem

Admission counted slots. With short handlers, CPU runs out long before slots do, so past the ceiling
invocations were accepted and then took seconds to start. The only other bound was 512 restores in
progress, which a host with 500 slots never reaches.

## Measurements

Four hosts of 500 slots confined to 4 cores, the other nodes on the remaining 28, on a machine busy with
other work. `burst bench sustained --functions seat-hold` offered 250 a second for 5 s, then 1,000 a second
for 5 s. Times are means over both from one host's `burst_start_stage_seconds`. Each line is one run; the
last four alternated.

| Bound | Restore | Restored to handler | Starts a second at 1,000 offered |
| --- | --- | --- | --- |
| 512 restores | 173 ms | 2,090 ms | 599 (less contention) |
| 4 restores while restores are slow | 22 ms | 1,370 ms | 623 (less contention) |
| Whole start, first version | 263 ms | 226 ms | 424 |
| 4 restores once the oldest has waited 150 ms | 80 ms | 2,180 ms | 432 |
| **Whole start** | 189 ms | 188 ms | 399 |
| 4 restores once the oldest has waited 150 ms | 58 ms | 2,219 ms | 457 |

No variant refused anything at 250 a second.

Wrong guess, made twice: that the queue is the restores. The restore returns before the copy has run, and
copies run at a lower priority than the host, so the queue forms between the restore and the handler.

## Decision

Count a start from its restore until its handler has the event. When every start for 200 ms has taken over
50 ms, not counting waits for pages, and the machine has more runnable threads than cores, allow one start a
core. The CPU check is there because an after-restore hook that waits for a database makes every start slow
on an idle machine.

Time on the host fell from about 2.3 s to 0.4 s, for 2 to 13% less throughput. That is still above the 300 ms
promise. The likely cause, not verified, is the queue that builds in the 200 ms before the bound applies.

This rule was later replaced; see burst-on-one-machine.md.

## A second function while CPU is short

The independent check found that fairness counted only slots. With 3,000 slots on six cores, no function ever held its share
of them, and a function with 20 arrivals a second was refused as often as one with 1,500.

The frequent function now leaves the cell's last start to the others. Its share is judged by arrivals, because a function
with short handlers can use all the CPU and hold few slots. A headroom of 5%, as for slots, would exceed all the free starts.

Three hosts on six cores of a busy machine, 20 s, one run each. The counts are invocations that were accepted after the first
3 s, of about 340 for the rare function.

| Frequent function | Rare: before; after | Frequent: before; after |
| --- | --- | --- |
| 600 a second | 92; 213 | 2,885; 2,489 |
| 1,500 a second | 19; 124 | 1,678; 1,231 |

I expected nearly all. The rest are presumably refused while every queue is above its limit, when there is no last start to
keep. Letting a rare function's reservation pass the limit would fix that. It needs a flag in the reservation, and a host
report that tells lack of CPU from lack of memory, and was not built. The limit also still begins late: starts that were accepted
in the first 3 s had a p99 of 1 to 7 s.
