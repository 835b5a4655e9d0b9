# Restores per second for a whole cluster on one machine

## Goal

4,000 complete Python invocations a second, each a restore, with every node and the load generator on 32 cores.
That allows 8 ms of CPU for each.

## Measurement

A quiet 32-core AMD EPYC virtual machine, commit 3813097, a new cluster for each run. After a warm-up of 1,500
invocations with the same seed:

```sh
burst cluster up --dir DIR --hosts 8 --slots 500 --link-mbit 1000 --detach
burst bench sustained --dir DIR --functions seat-hold --starts 20000 --duration 10s
```

A profiler ran for 3 or 4 s of every run. The runs last 10 s, not the profile's 60 s. No answer was wrong or lost.

| Offered per second | Started per second | First try | Start p50 / p99 (ms) | CPU per start: machine (nodes) |
| --- | --- | --- | --- | --- |
| 1,000 | 1,000 | 100% | 4.8 / 12.5 | 15.3 (10.5) ms |
| 2,000 | 1,998 | 99.86% | 9.9 / 171 | 12.0 (6.9) ms |
| 2,000 | 1,996 | 100% | 15.0 / 612 | 12.4 (6.8) ms |
| 3,000 | 2,086 | 53% | 1,505 / 5,555 | 12.3 (6.8) ms |
| 3,000 | 2,036 | 50% | 1,891 / 5,319 | 12.6 (7.2) ms |
| 4,000 | 1,774 | 26% | 4,055 / 13,140 | 13.7 (8.0) ms |

**The goal is missed by half: the ceiling is about 2,050 a second.** Of the rates tried, only 1,000 a second keeps
p99 under 100 ms.

## Where the time goes at 2,000 a second

| Part | ms for each start | Largest items |
| --- | --- | --- |
| Sandboxes, launcher, generator, kernel threads | 5.1 to 5.6 | Of all samples, page faults are 14% and process exit 6%. |
| Hosts | 3.5 | FUSE requests 12%, gRPC writes 12%, sandbox supervision 11%, Go's scheduler 10% |
| Three stores | 2.2 | At 1,000 a second: Go's scheduler 17%, gRPC writes 16%, the Raft loop 10%, result lookups 5% |
| Gateways | 0.8 | |
| Schedulers | 0.4 | |

No single item would close the gap. Removing the stores altogether would leave 10 ms. The nodes' cost is mostly
wake-ups and small writes, and falls by a third when the rate doubles, because more messages share each one.

## Past the ceiling

Admission counts slots, and this cluster had 4,000 of them for a CPU that starts 2,000 a second. It therefore accepted
seconds of work before it refused any, and the gateways were starved too: decisions took 0.8 s at p99 at 3,000 a
second. `--slots` has to reflect the CPU when handlers are short and hosts share a machine.
