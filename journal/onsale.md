# The sale on 2,000 hosts

`burst bench onsale` ran three times at `f321645`, 44 s apart on one cluster. These are all the runs that were made at that size.
Pairs are p99 start / p99 overhead in ms.

## The cluster

AMD EPYC virtual machines, with a round trip of 3 to 4 ms through user-space tunnels. 244 eight-core machines held 8 or 9 hosts each, not
confined to cores. Five stores, two gateways and the generator had eight cores each, and four schedulers four.

- **The hosts of a machine share about 1.1 Gbit/s** (0.5 to 1.6 with 16 machines sending at once), which is 140 Mbit/s for each, whatever their
  cap of 1 Gbit/s says. The fleet's highest second was about 22 GB, or 90 Mbit/s for each host.
- One gateway, one scheduler, one store and the generator lost 10 to 40% of their CPU time to other tenants.
- Flags were the defaults but for `--cache-size 1700MB`, because the hosts share a disk. So each host had 256 slots.
- The 6,000 versions were deployed on the first 128 hosts. Half of the fleet joined four minutes before the first lead-in and the rest 90 s before it,
  and storing ahead had not finished.

## Results

| | Run 1 | Run 2 | Run 3 | Goal |
| --- | --- | --- | --- | --- |
| Fault in mid-burst | A host killed | A host killed | A machine of 8 hosts loses power | |
| Start, p50 / p99 | 17 / **83** | 17 / **56** | 16 / **66** | 50 |
| Overhead, p50 / p99 | 49 / **197** | 47 / 133 | 46 / 130 | 150 |
| The tail's p99 start | **203** | 149 | **154** | 150 |
| Accepted at first try | **97.5%** | **98.4%** | **96.7%** | 99.9% |
| Decisions over 50 ms, of 47,000; the longest | **9**; 62 | **54**; 63 | **15**; 61 | 0 |
| Lost, wrong, changed in 7,800 replays, or started on a replaced version | 0 | 0 | 0 | 0 |
| Alive at once | 40,009 | 40,003 | 40,001 | 40,000 |
| Sent, GB, with the lead-in | 217 | 279 | 286 | 600 |
| Origin reads of the worst version, since its deploy | 1.53x | 1.53x | 1.53x | 3x |
| Reruns; the longest delay | 0 | 0 | 126; 2,975 | 3,000 |
| p99 start of Python, Node.js, Go | 80, 104, 81 | 53, 54, 58 | 62, 68, 69 | 300 |
| Deploy under load, s | 18.9 | 16.5 | 16.6 | |

Promises 2 to 5 held. **Promise 1's 50 ms did not**, and the worst run missed every latency goal. Later runs found sandboxes of the
tail idle. The deploy was acknowledged after the last arrival each time, so these runs show its load and do not test promise 3's second half.

**The 503s explain the miss in start latency.** Without the invocations that got one, p99 start was 46, 43 and 50 ms. 81 to 99% of them came after
the eighth second, when the deploy uploads and a third of the fleet then fills the new version, and when most invocations are unfinished. Both gateways had them.
On the one store that I read closely, fewer than 0.1% of the syncs took over 8 ms, but 1.2% of the acceptances' commits took over 32 ms, and 2.6% of the placements over 16 ms.
So the delay is between machines or in their scheduling. I did not separate the deploy, the backlog and the other tenants. A run without the deploy would be the next step.

**The load was not 20 on each host.** About 1,240 hosts got any, 110 of them got half of it, and some reached their 256 slots. While fills are unfinished, a host that has
run a version has its hottest chunks, so it is the cheapest and runs it again. The simulator does the same with links this narrow. It costs the fills of 760 hosts that ran nothing, and
a crash of such a host would rerun 256. The hosts that were killed in runs 1 and 2 served the most chunks and ran no sandbox. Unexplained: the busiest hosts still had 16 to 19 major faults
for each invocation, nearly all local, ten seconds into the burst, where the model has installed everything.

## Rehearsal

| Run | Hosts | Result |
| --- | --- | --- |
| A ninth of the load, at the same density | 224 on 28 machines | 34 / 70, tail 114, 99.89% at first try, at most 57 on a host |
| The full rate for 6 s, 4 MiB of state, no fills, a power loss | 1,928 on 27 machines | Decision p99 30 ms. The starved hosts gave 1,544 / 2,832. |

The small run met the latency goals and showed neither the 503s nor the concentration. What the rehearsal did settle:

- **The control plane needed no redesign.** 1,776 hosts registered in 14 s. A store held 6,700 descriptors, a scheduler used under a core for 1,000 hosts, and `burst status` took 0.14 s.
- **Deploys are bound by the gateway's link, and then by the stores.** Each uploads its interpreter. A temporary gateway and a client on each of 16 machines gave 21 a second instead of 12.
  A small version adds 3.6 MB, so three stores of 24 GB would not have held them. `--deploy-only` now outlasts a failed deploy; none failed.
- **The generator stalled once for 175 ms**, soon after it began to pack the deploy. That is 1% of a sale, so the runs used four parts, of which only one deploys. Their p99 lag was 2 to 5 ms.
- One failed read among 6,000 would have discarded a run's samples. Such failures are now in the report.

## Changes to placement

| Change | Why | Gain alone |
| --- | --- | --- |
| Storing ahead pauses in every cell while functions with over twice their long-term demand need a tenth of the fleet | A fleet that has just joined has minutes of it to do, on the links that faults need. The pause covered only cells whose set was waiting. | Not measured. Traffic fell to 0.2 to 0.5 GB/s late in each burst, and storing took 2 to 10 GB/s between the runs. |
| An unstable sort of a host's storage candidates | The stable one was 60% of 3.7 ms under the scheduler's lock, for each host | Not timed afterwards |

Tried for fewer lines, in the simulator and the unit tests, and not kept:

| Attempt | Result |
| --- | --- |
| Complete demand reports at a fixed interval, so that their number is constant | At 50 ms a cold burst opened 1.24 versions for each host instead of 1.10, at 20 ms 1.14. At 10 ms it is as good, and sends every function 100 times a second. |
| Sets take all free hosts at once | 108 to 126 fills for 100 hosts instead of 103 to 118. With a wider margin against taking hosts back, half of the seeds spilled: p99 overhead 580 to 940 ms instead of 15. |
| Displacement by demand alone, without a price | Noise in demand moved versions again, and a function with six sandboxes displaced a finished surge. |
| No storage plans during a surge | A replaced host's home copies stayed unplanned. |
| Not counting waits for the disk | It has no measured gain, and the three runs lacked it. But nothing else moves starts away from one slow disk, so it is back. |

`policy` and `placement` have 3,060 lines and 66 numeric constants; `policy` alone had 2,197 and 76 at `2f3ee6b`. I found no way to lose the difference and keep storing ahead, measured costs and credits.

## The simulator

[Another model](placement-in-the-sale.md) has replaced this scenario, which `56da41de` still has.

`measured_sale` has the profile's traffic and these machines. Its times for the two commits and its link rate are **fitted to the three runs**, so the agreement in start latency is an input and no prediction.
Its faults and bytes follow from the production placement.

| | Start, p50 / p99 | Overhead, p50 / p99 | Tail's p99 start | Sent | Most on a host | With a remote fault |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 hosts, measured | 17 / 56 to 83 | 47 / 130 to 197 | 149 to 203 | 217 to 286 GB | 256 | 34 to 44% had a major fault |
| 2,000, **simulated** | 16 / 58 | 44 / 100 | 104 | 241 GB | 211 | 11% |
| 20,000 with 400,000 starts and 40 schedulers, **simulated** | 17 / 58 | 44 / 109 | 104 | 2,473 GB | 199 | 14% |

It says that placement keeps its quality at ten times the size, and it is optimistic by a quarter to a half in overhead and the tail. It has no deploy, crash or 503, and no CPU time for stores
and schedulers. Nor does it have what would probably fail first, **extrapolated**: a store would hold 67,000 descriptors, and each of 20,000 joining hosts gets the whole member list from the catalog's leader.

Its tests are stricter again where they can be. All 100 hosts fill within 600 ms, and the cold limits are 225 / 800 ms against a simulated 212 / 775; the earlier 150 / 500 is not met.
Demand reports still grow with the logarithm of a burst, for the reason in the table above.

## Ordinary traffic

`b710dcf` against `5f5ce0b`, three alternating runs on one 32-core AMD EPYC machine. The six clusters of a run had separate cores and one disk. Medians:

| Profile | Pair | `5f5ce0b` | Median overhead | `5f5ce0b` | kB for each call | `5f5ce0b` |
| --- | --- | --- | --- | --- | --- | --- |
| `compute` | **76** / 257 | 23 / 1,345 | 15 | 320 | 35 | 91 |
| `compute` on 1, 1, 2 and 2 cores | **94** / 260 | 20 / 1,221 | 10 | 160 | 31 | 65 |
| `steady` | 10 / 25 | 25 / 61 | 10 | 23 | 6 | 48 |
| `periodic` | 10 / 58 | 37 / 137 | 30 | 86 | 128 | 514 |
| `redeploy` | **75** / 360 | 28 / 357 | 9 | 29 | 1,856 | 1,205 |
| `replace` | **82 / 189** | 17 / 91 | 11 | 21 | **886** | 412 |

Origin reads stayed at 1.0x. In two of the three runs, the four clusters with a bold start answered 2 to 3% of first tries with 503; in the other run only `redeploy` did, and the rest started in 8, 8 and 13 ms.
A repeat on a busy machine showed episodes of 6 s, 40 s apart, in all clusters at once. That fits the kernel writing back what 24 hosts had stored ahead, while the stores' syncs wait for the same disk
([cold-opening.md](cold-opening.md)). Sharing one disk was a mistake of the method, and also a warning for stores and hosts on one machine. `replace` passes twice the bytes because an empty host stores every version again.
