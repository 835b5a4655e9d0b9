# The sale, a zone's loss and 100,000 calls a second on separate machines

## Questions

One machine holds 12 hosts at a burst's rate, has no network between them, and cannot lose a zone apart from its load generator.

1. With searches among its functions and a deploy acknowledged in mid-burst, does the sale on 2,000 hosts meet its goals? Are the 503s and the concentration of [the first one](onsale.md) gone? Where does its time go?
2. When a third of 100,000 sandboxes go silent at once, how soon do the 503s end and the reruns begin? How soon do 50 empty hosts serve?
3. Do the stores accept 100,000 calls a second at first try, and with one of them killed?

The first needs a core and 100 Mbit/s for each host at least, so about 200 eight-core machines, for ten minutes. The second needs 120 of them, and the third 100 with its generators.

## Answers

1. **No. The sale collapses on these machines**, in all three runs. Hosts did not get their versions before the burst, and remote faults took 60 to 220 ms each. [The table of where the time goes](where-the-time-goes.md#the-sale) has the measurements.
2. Nothing is lost, reruns begin after 3 s, and empty hosts serve after 4.4 s. The 503s had not ended when the load did, 3 s after the loss.
3. No. The stores completed a minute of that load within 64 s, but with almost as many 503s.

No run that has a report had a wrong answer, a changed result or a start on a replaced version. Every run broke promise 1's 50 ms, and the sales broke promise 5.

## The machines

`a0f79082` ran on up to 227 eight-core AMD EPYC virtual machines in three zones, with 10 or 11 hosts on each, links capped at 1 Gbit/s and `--cache-size 1700MB`. Each host machine's memory had been written once, for 12 GB.

**Other tenants took 13 to 21% of the machines' CPU time on average (steal)**, and 40 to 70% of about one machine in seven. Which ones changed within minutes, and stores and gateways were among them. Eight host machines stopped
answering their peers for seconds at a time, and I removed them between runs. I chose the quieter machines for the stores of the later clusters, which helped for one run.

Steal on hosts was not recorded in [the first sale](onsale.md), whose fleet sent 22 GB in its best second, against 5 to about 10 now. It also had only lookups. **I have not separated the machines, the searches and the changes since `f321645`**,
so a regression is not excluded. The run that would show it is the same sale with lookups only, on both commits; the budget had ended.

## The sale

| | Run 1 | Run 2 | Run 3 | Goal |
| --- | --- | --- | --- | --- |
| Hosts; stores | 1,993; 9 | About 1,970; 9 | 1,990; 6 | |
| Versions | 6,027 | 6,021 | **6, with `--preseed=false`** | 6,000 |
| Start, p50 / p99, ms | 32 / 8,230 | 196 / 12,610 | 33 / 4,629 | 50 |
| Overhead, p50 / p99, ms | 7,831 / 54,300 | 22,276 / 48,575 | 439 / 26,204 | 150 |
| The tail's p99 start, ms | 4,038 | 14,557 | | 150 |
| Accepted at first try, % | 82.4 | 39.7 | 92.3 | 99.9 |
| Decisions over 50 ms | 4,027 | 20,818 | 1,164 | 0 |
| Reruns, of 40,000 | 14,518 | 22,025 | 533 | |
| No result 2 minutes after the hold | **55** | **7** | 0 | 0 |
| Replays, none changed | 30,768 | 33,175 | 21,295 | |
| Hosts with half of the load | 153 | 65 | 172 | |
| Sent, GB; origin reads | 319; 1.33x | | 403; 1.02x | 600; 3x |
| The deploy's acknowledgement, s | 39.2 | | -0.5 | 0 to 15 |

- Each run killed the busiest chunk server. Most other reruns, by the logs, are of sandboxes that their host ended because a page did not arrive.
- The report counts the 55 as lost. The ledger had no unfinished invocation a minute later, but nobody read those results. After run 2 it had two, four minutes after the start, when I replaced the cluster.
- Run 2 has 14 of its 15 parts, or 37,317 invocations. The first part took four minutes to read 6,000 versions' origin reads, at 2 s each while one store was starved, and I did not collect its recording.
- Run 3 used a new cluster, and its stores had the window's floor below. 292 of its results came after I had removed a third of the fleet, 55 s after the start.
- **The deploy missed the burst in both runs that recorded it**: it took 47 s in run 1, and 7 s without preseeding. On 100 hosts with `--versions 6 --starts 4000 --running 20` it took 15 s and was acknowledged after 10.5 s. That run gave 33 / 121 ms, all at first try.

### Why it collapsed

**The origin stopped.** Each store had 1,940 readers waiting for its send window, and sent 80 kB/s of chunks on an idle link. The window counts bytes until a reader acknowledges them, and slow readers had shrunk it to 32 kB.
The readers were storing ahead: the fleet had grown from 120 to 2,010 hosts two minutes before, so most home copies had to move. The sale's own chunks, and every redirect, waited in the same queue.

I restarted the stores with a window of at least 16 kB for each waiting reader, which is now `71ba7fe6`. They then sent 120 to 270 Mbit/s instead of 15 to 60, but 130 to 1,650 readers still waited, and each host machine used four cores to receive 45 Mbit/s of
small versions. That backlog would have outlasted the budget, so **no sale with the tail has run with the fix**.

**Without the tail, slow hosts probably delay everyone.** I have no times for single owners. But every fill and every chain of faults passes through all owners of a cell, and a fill that no handler awaits installs nothing until its last chunk has arrived. In run 3 no sampled host had its version when the burst began, and a fill took a median of 15 s
from 80% of its bytes to the end. [Turns](fills-in-turns.md) do not help with that, and may harm: links were a third used, and the median host had 12 MB when the burst began. I had built the binary without turns, and did not get to run it.

**Some hosts could hardly fetch at all, and still got starts.** On two machines, hosts failed to read even manifests for minutes, in both clusters, at 3 to 30% steal. Two of them had counted about 2,000 silent peers, against a median of 250,
and their machines spent 11% of their time in the tunnel for 30 Mbit/s. A host that takes its peers for silent connects to ever more others, so this may sustain itself, and may be what made eight machines unreachable. I have not confirmed that.
After run 2 the median host held 2,600 descriptors, so a machine had about 26,000.

**The 503s of run 3 are from placement.** A commit took 5 ms, but a fifth of the placements took over 32 ms, and a quarter of the requests for credits failed over to the standby. The schedulers' machines had 17% steal.
A quarter of an idle scheduler's CPU time was its scan for silent hosts, under its lock. That now reads less memory; I have not measured the gain.

What worked: 1,890 hosts joined with tokens in about 25 s. 6,000 deploys took 297 s, with none failed, and 8.6 GB on each of nine stores. A store held 8,300 descriptors. No machine had less than 14 GB available, so the
limit on installed versions holds with ten hosts on a machine.

## A zone's loss

`burst bench national` on 116 machines, with six stores, five gateways and three schedulers. Every node of one zone got SIGSTOP after 12 s, within 10 ms of each other, so their kernels still accepted packets.

| | `--state-mb 8`, 50 joining hosts | The default 300 MB | Goal |
| --- | --- | --- | --- |
| Hosts; gateways in the lost zone | 1,189; 1 | 1,239; 2 | |
| Correct, of 100,000; lost | All; 0 | All; 0 | |
| First start before the loss, p50 / p99, ms | 18 / 258 | 25 / 450 | 100 |
| After it | 41 / 2,284 | 254 / 3,615 | |
| All first starts, p99, ms | 729 | 2,315 | 300 |
| At first try: before the loss; after it; in all, % | 95.7; 64; 89.4 | 81.8; 27; 70.5 | 99.5 |
| Reruns | 28,653 | 27,932 | |
| Their delay, p50 / p99, s | 3.1 / 4.2 | 2.9 / 4.2 | 1.5 |
| Decisions over 50 ms | 6,238 | 22,011 | 0 |
| Replays, none changed | 46,553 | 46,025 | |
| From a joining host's launch to its first start, p50; the last, s | 4.4; 5.9, and all 50 served | | |
| Steal on the stores' machines, % | 2 to 20 | 6 to 56 | |

- The second run's versions had been deployed three minutes before, and 98.7% of its starts had no major fault. Hosts were 62% idle before the loss. So 6,700 restores a second of stored versions are within this fleet's reach.
- In the first run, first tries fell to 47% for half a second, recovered to 92%, and fell to 11% when the leases ended and 28,000 reruns were placed at once. Arrivals wait behind those, so **a zone's loss refuses work twice**.
- The longest rerun delays were 82 and 88 s. In the first run only nine invocations began more than 10 s after the loss, and five of them were on one of the two machines that could hardly fetch. I did not trace the others.
- In the second run 876 results reached the generator only when the zone resumed, 90 s later. Its balancer had no timeout for a request that it sent while every gateway failed its check, which is the likely cause. It now has one.
  That run's tail also includes the removal of 49 machines 75 s after its start.

## 100,000 calls a second

`burst bench sustained --reuse --state-mb 4` with 15 stores (30 shards), 12 gateways, 3 schedulers, 53 hosts and 16 generator machines, each node on a machine of its own. This profile's generator does not follow `/healthz`, and one gateway had 63% steal.

| Offered | Completed | At first try, % | Start p50 / p99, ms | CPU ms for each: stores; gateways; hosts' nodes |
| --- | --- | --- | --- | --- |
| 50,000 a second for 8 s, from no sandbox | All | 91.6 | 18 / 294 | 0.47; 0.27; 0.64 |
| 100,000 for 60 s | 5,993,500 of 6,000,000 | 5.3 million 503s and 235,000 429s, with retries | | |
| 100,000 for 20 s, a store killed after 8 s | 1,998,511; the rest were refused five times | 55.3; 69 to 87 in the first 7 s | 37 / 3,553 | 0.38; 0.27; 0.46 |

**The second row is from the nodes' counters.** Its report was not finished when the budget ended, so its answers' checks and its latencies are unknown.

Four fifths of the first row's 503s came from the starved gateway. At 100,000 a second all gateways shed requests: a commit took 13 ms on average, and an accepted request's decision 21 ms, of the 35 that the gateway waits.
Stores and gateways were 42% busy and 41% idle, with 16 to 17% steal. So the limit there is the delay of a round among machines that pause, which each retry adds to, and not their CPU time.

## Mistakes in the method

- I began the first sale while the status was degraded and storing ahead was visibly slow, because the fleet cost 30 core-hours a minute. Reading a store's goroutines first would have saved two runs.
- The 6,000 versions were deployed before the fleet had its size, which turned the sale into a test of moving 12,000 home copies.
- A run that collapses takes four minutes instead of one. I had planned for five runs that succeed.
- The third cluster did not bootstrap at first, probably because a host of the second still called, and cost a minute.
