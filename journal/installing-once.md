# Installing a version once, and while it arrives

## Problem

In a sale on 224 hosts, eight to a virtual machine, the installers used as much CPU time as the node processes, and half of it was the first write to fresh memory. A host that had joined a minute earlier had installed **1.47 GB** before the first start,
and 0.38 GB of that was extracted state (means of 25 hosts). A fill took 3.8 s to reach memory on machines that were two thirds idle.

## Roofline

For each MB on the wire, which is 3.3 MB of memory. The first three rows were measured on one core of a busy Xeon virtual machine.

| Part | ms |
| --- | --- |
| AES-GCM, to receive and to serve | 0.4 |
| SHA-256 | 0.7 |
| Five copies of the stored bytes, and one of the raw ones | 1.8 |
| Decompression, [as measured before](cold-searches.md#where-the-time-goes) | 2.8 to 5.2 |
| **With memory that has been written before** | **6 to 8** |
| The first write to 4.3 MB, at the 2 to 5 ms of [the separate machines](where-the-time-goes.md#the-machines) | 9 to 21 |

So on those machines the limit is 15 to 29 ms, against the 31 that was measured, and what can be saved is whole installations.

This is `perf` of a sale on 20 hosts that share five cores of that Xeon, after the first change below. The hosts had stored 7.0 GB at its end, by which the figures are divided.

| Part | ms for each MB | Largest items |
| --- | --- | --- |
| Installers | 14.1 | Clearing new pages 41%, decompression 37% |
| Receiving; serving | 4.8; 3.3 | |
| The scheduler, its monitor thread and collection | 3.8 | |
| Starting fetches, pinning, opening | 2.2 | Lookups in the cache's four maps were a quarter, in an earlier profile |
| Writing the cache | 1.8 | New pages 21% |
| Feeding the installers | 1.7 | |

An idle host used 8 ms a second, and one with 20 sleeping handlers 42, of which half was sampling their memory and threads. Both include the profiler's own time.

## Changes

| Cause | Change |
| --- | --- |
| A bare Node.js process has 24.7 MiB of data files, just above the threshold of 24. Each host therefore installed ahead the small Node.js functions that it stored, each with its own 88 MB of interpreter. | The threshold is 32 MiB. The checkout's functions have 38 to 44. |
| A fill without a waiting handler installed nothing before its last chunk. An awaited one waited for each batch of 256 in turn. | The installer gets whatever has reached the disk, in repeated passes, and requests nothing itself until the fetch has ended. The first pass writes zeros to each huge page that it has no chunk for, so the memory is provided during the transfer, and the check of the machine's memory keeps its step of 4 MB. |
| Mappings are spread over eight data files, and each had its own installer. That was 7% of the installers' time, and the second file could not begin before the first had its last chunk. | One installer writes them all, and they appear together. |
| A version with any sandbox went to the page cache and was then extracted, although a handler that sleeps or looks up a few records gains little from the first. | The extraction comes first. The page cache gets the data files for an awaited fill, or once earlier sandboxes have made one fault for every 256 KiB. |
| An awaited version was always extracted too, at normal priority, also on a host that had got one stray start. | Only if it is resident, at idle priority, or if 16 restores began during its fill. |
| The idle installers of 64 hosts on one machine together outweigh sandboxes, and each host counts the others' as load. A resident version could queue behind 16 without demand. | Versions without demand have installer slots of their own, and pause for 0.1 to 2 s after each batch unless over a quarter of the CPUs are free. |
| An awaited fill waited for the exit of a killed idle installer. An idle installer mapped and unmapped a file at each change of file, which takes a lock that restores need. | It gets normal priority for its exit, and keeps its mappings. Both were found by reading. I have not seen either delay a start. |

The sender also reads stored chunks into one buffer, where a subscription allocated each.

**A wrong step.** At first an awaited version was only ever extracted at idle priority, because [an earlier comparison](awaited-versions.md#at-the-full-rate-cold-searches-still-miss) had shown no difference. On 112 saturated two-core hosts that extraction probably got
little time: four sampled hosts had extracted 339 MB each instead of 540, and the p99 start of cold searches rose from 0.5 to 0.9 s to 1.3 to 2.3 s, by function. That run also had changes to placement and delivery, and other machines. The rule of 16 restores came from it.

**A regression that I made.** With the two overlapping, an extraction that ran out of memory cancelled the fetch too. `TestFillGoesOnToThePageCacheWhenMemoryRunsOutDuringItsExtraction` shows it.

## Measurements

The changes were not measured one by one. Cold searches are in [fault-queue.md](fault-queue.md).

This is one run each of the sale on 224 hosts, on different machines. `ed0a6116` also has changes to placement and delivery, which explain most of the third row.

| Means of 25 new hosts | `56da41de` | `ed0a6116` |
| --- | --- | --- |
| Received before the burst, MB | 317 | 331 |
| Installed before it, MB; open versions | 1,466; 10.2 | **173**; 0.8 |
| Installed in its 16 s, MB | 411 | 13 |
| The node's CPU time before it, s | 10.6 | 10.6 |
| The median machine while it stored ahead, % busy | 52 | 34 |

So the installers' work is mostly gone, and **the node's 32 ms for each MB received are unchanged**. That figure includes its start and its connections.

**A possible cost.** A home host no longer has its small Node.js versions open before their first call. The long tail's p99 start was 101 ms in the run of `56da41de`, and 223, 78 and 105 in three runs of a later build, on other machines and with other changes. So no cost is shown, and none is excluded.

**The sale on one machine still misses** 99.9% at first try, a p99 start of 100 ms and an overhead of 500. It ran on 16 cores of two 32-core AMD EPYC virtual machines, with one disk, in the order of the rows. Every answer was right.

```sh
taskset -c 0-15 burst bench onsale --hosts 64 --slots 64 --starts 1280 --running 8 --versions 12 --large-versions 3 \
  --tail-rate 6 --link-mbit 140 --node-flag=--cache-size=400MB --ignore-timing
```

| Commit | First try, % | Start p50 / p90 / p99, ms | p99 overhead | CPU time lost to other tenants, s |
| --- | --- | --- | --- | --- |
| `ebdd70f1`, whose sale has only lookups | 98.8 | 16 / 48 / 235 | 539 | 5 |
| `c629fdd2` | 95.9 | 185 / 9,191 / 14,315 | 14,591 | 2 |
| The same | 99.84 | 15 / 219 / 297 | 1,848 | 6 |
| `889c9749`, the second machine's first run | 71.5 | 1,914 / 26,864 / 36,264 | 36,426 | 992 |
| That with the changes above, without the rule of 16, and with the fault queue | 98.4 | 178 / 9,241 / 12,262 | 12,333 | 195 |
| `889c9749` | 99.84 | 53 / 1,096 / 5,640 | 5,791 | 134 |
| With the changes | 98.4 | 38 / 261 / 5,878 | 6,818 | 65 |

Runs of one commit differ fifty-fold, so this shows neither a gain nor a loss. The single run of `ebdd70f1` did not have its stalls of the disk, so it says nothing about [paced write-back](paced-write-back.md) either, except that five later runs had over 95% at first try, where those stalls had left 55 to 71.

**What stands in the way** is the CPU. The nodes used 12 of the 16 cores in the lead-in, and the last four runs had 64 to 86 fills. At about 3 s for each and 1.7 s for its transfer, those alone exceed the 240 core-seconds of the burst.
The slowest starts, on one to three hosts, spent their time in the stage that takes a spare sandbox. All sandboxes of a host have a third of the weight of each other host's node, and a host without a sandbox fills at its link's rate whatever the machine's load.

**The checkout** at 60 orders a second, on five cores of the busy Xeon with two seeds, took 44.4 and 44.4 ms of CPU for an order before, and 43.1 and 51.8 after. A later build took 44.5 and 52.7, and with short time slices 44.2 and 53.9. The machine's load rose during the second seed's runs.

## Not built

| Option | Why |
| --- | --- |
| Several threads in one installer | With ten hosts on eight cores there is no idle core to give, and the transfer now hides most of the time. |
| Dropping stored chunks from the page cache after their write-back, so that its pages are reused | Owners relay and installers read what has just been written. It needs a run on separate machines. |
| Counting a machine's load on a host without a sandbox | Any other program would then hold its fills at the minimum rate. It needs a signal for other hosts' sandboxes. |
| Sampling the memory of a stable sandbox less often | About 7 ms for each start of the sale, by arithmetic, for a later view of growth |
