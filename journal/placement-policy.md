# Placement policy

[replica-sets.md](replica-sets.md) has since replaced the delivery heuristics, demand hints and the affinity cap described here.

## Problem

A sale needs 2,650 restores a second on hosts that mostly lack the 24 MB working set, which takes
200 ms to receive. The p99 goal of 50 ms is met only if fewer than 1% of starts wait for a delivery.
Spreading by load makes every host's first start cold; following the cache overloads the few warm hosts.

## Options

All figures are simulated (`internal/scheduler/simulation`, seed 1, 2,000 hosts, 6,000 versions;
current figures, also for 20,000 hosts, are in `measured-placement.md`).

| Option | Sale p99 | Sale cold | Refused | Host rejections | Tail cold | Delivered |
| --- | --- | --- | --- | --- | --- | --- |
| Load only (`Options.IgnoreCache`) | 210 ms | 9.7% | 0 | 0 | 78.0% | 126 GB |
| Load only, with delivery ahead | 210 ms | 9.7% | 0 | 0 | 78.0% | 126 GB |
| Cache-greedy on a shared view, 100 ms old | 211 ms | 11.2% | 0.98% | 37,551 | 9.9% | 101 GB |
| Start time estimate (`Options.DisableDeliveryAhead`) | 210 ms | 22.9% | 0 | 0 | 16.4% | 48 GB |
| Start time estimate, with delivery ahead | 5.4 ms | 0.77% | 0 | 0 | 8.9% | 49 GB |

What each part gains alone:

- **One scheduler a cell, counting its own reservations** removes the 37,551 rejections and the refusals
  that the shared stale view causes with a fifth of the slots still free.
- **The estimate** cuts delivered bytes by 62% and the tail's cold starts from 78% to 16%. It makes the
  sale *worse* than load only (22.9% against 9.7% cold), because it sends
  several starts to a host that is still receiving instead of opening another.
- **Delivery ahead** takes the sale from 22.9% to 0.77% cold for 3.5% more bytes. With load-only
  placement it did nothing at all: every arrival already opens a new host, which uses up the allowance
  of one delivery for two restores. That row was dropped from the benchmark.

The margin is thin: 0.77% against 1%. The simulation does not preseed, which a real deploy does.

## Decisions without a comparison

- **Demand hints.** A cold cell loses every two-choice draw, so it would never see the demand that
  should warm it. The store sends it each arrival that it lost for that reason. The cell's estimator
  then needs no second mechanism, and stores need no rate tracking.
- **Penalties, not exclusions,** for silent and overloaded hosts. An exclusion turns a CPU-starved fleet
  into refusals while slots are free.
- **Hedge budget** of one in 16. When all hosts are slow, hedging all reservations doubles the restores.
- **Probes into a full fleet.** A summary is up to 2 ms and a round trip old. A client that calls a
  one-slot cluster in sequence would be refused by it, so 1,000 requests a second go through anyway.
- **Headroom for fairness** instead of per-function queues: nothing may queue before acceptance, and
  running handlers cannot be preempted, so only free slots can be divided.

## Written and removed

- The placer first named a random host by itself when no scheduler answered in time. The ledger can
  accept an invocation before it has a slot, which does the same without a cold start.
- `--max-concurrency` was first split among cells by rendezvous rank. That is soft across a scheduler
  failover, whereas the ledger's tokens are replicated.

## Hedges on a starved machine

With fixed hedge delays (6 ms for hosts, 14 ms for schedulers), a burst of 20,200 on 100 hosts at a load
average of 3,900 was hedged 1,618 times by schedulers and 3,006 times by stores. Nothing was refused, but
that is 23% more reservations when CPU was the bottleneck. The budget did not hold the stores back,
because a scheduler that looks silent is bypassed without it. Both delays now follow twice the 95th
percentile of the answers.

## A cold start from silence

On 128 hosts, the whole tail of the `cold` profile lay in its first 300 ms. Two suspects in placement:

- **Two versions arriving on one host** would halve each one's link. Counting a host's deliveries in the
  estimate, and delivering ahead only to hosts with a free link, changed nothing in the simulation (128
  hosts, 20,000 starts from silence: p99.5 of 24 ms at 4 MB and 87 ms at 12 MB, before and after).
  Ordering by utilization already separates the versions. The change was reverted.
- **Delivery ahead competes with the first hosts** for the same roots. With 48 hosts and 600 starts in
  0.6 s on one machine, p99 start was 1,823, 1,845 and 1,159 ms with it and 1,516, 1,675 and 922 ms without.
  That machine was saturated by other work and the runs did not alternate, so this is only a hint that
  delivery ahead costs time where all hosts share their CPUs. On 46 machines with 512 hosts, p99 start was
  172 and 93 ms with it and 95 ms without: no clear difference, so it stays on from the first arrival.

## The long tail and a deploy under load, at 512 hosts

An `onsale` run on 46 virtual machines showed three things.

- The sale ran on 414 of 512 hosts, at 97% of their slots. Warm hosts were planned to run 25 points above
  the mean, which is 100% once the mean is 75%. A full host pushes out the tail versions cached there. The
  margin is now a quarter of the mean free capacity. Simulated: 8.9% to 8.2% cold tail starts, for 15% more
  delivered bytes.
- 5,000 tail invocations caused 1,341 restores, where that Zipf distribution is expected to name 1,214
  distinct versions, so placement could save a tenth at most. But a host that has only the working set
  looked as good as one that had run the version and holds its faulted pages too. Sparse versions now
  prefer the latter, between cells (`WARMTH_USED`) and within one (`firstUseTime`). The simulation has no
  page faults and cannot show this gain.
- Preseeding covered the hosts that *ran* the previous version, but the next arrivals go to the hosts that
  were readied ahead and run nothing yet. Those are now preseeded too.

Failed first try: "sparse" meant only a low restore rate. The 100 long-running invocations before the sale
then packed onto few hosts, cold sale starts rose from 0.77% to 1.1%, and the simulated p99 went from 5 to
93 ms. Turning off one part at a time found `firstUseTime`. A sparse version must now also have few busy
slots, which gives 0.68%. At 20,000 hosts these changes together raised cold sale starts from 0.79% to
0.999% and the p99 from 5 to 36 ms, and halved cold tail starts; the cause of the rise was not isolated.
