# The burst profile on one machine

## Problem

`burst bench burst --seed 5` starts 20,000 sandboxes in 10 s on 100 hosts of one 32-core AMD EPYC virtual machine.
It managed 1,300 to 1,500 starts a second, and accepted invocations waited seconds for their start.

The machine's speed changed during this work, for a reason that I did not find. The same binary used 19 ms of node
CPU per start in the **slow period**, beside other work, and 8.5 ms in the **fast period**. Only figures of one
period are comparable. Each row is one run.

## Profile, slow period

`perf record -a` found no large item. Of all samples, hosts had 27%, launchers 14%, stores 13%, functions 10%,
gateways 4% and schedulers 3%, and 11% were idle. About half of a host's time is the fault path, spread over FUSE,
gRPC, TLS, TCP and the Go scheduler. Garbage collection was 3% of a host. Reading `/proc/cgroups` was another 3%,
and now happens once a second on a full machine. Nothing else on the fault path or in the stores was changed.

The idle time was the clue, and `/proc/PID/stack` showed what `perf` could not: 4,700 sandboxes asleep on the kernel's
mount lock, and about 90 launchers on the cgroup lock for the first seconds. A waiter that is granted such a lock
holds up all others until it gets a CPU.

## Changes, slow period

Each row adds to the one before. "Accepted" is the start latency, in ms, of invocations accepted at their first
try, without the generator's lag.

| Change | Starts a second | First try | Accepted p50 / p99 | Remark |
| --- | --- | --- | --- | --- |
| None, two runs | 858, 1,087 | 99.8%, 100% | 8,344 / 18,538; 6,530 / 15,677 (all) | 6 to 22% idle |
| `SCHED_FIFO` around the mount calls | 1,314 | 99.1% | 2,751 / 7,669 (all) | No idle time left |
| Start queue sized by its delay | 1,318 | 88% | 985 / 11,817 | A host with room for one start got dozens |
| Hosts report their capacity; 16 cgroups made ahead; `SCHED_FIFO` to join one | 1,400 | 76% | 436 / 11,022 | The second second had 1,425 starts, not 521 |
| Generator at nice -15 (a control, not a change) | 1,283 | 59% | 468 / 11,800 | Its p50 lag fell from 556 to 0.5 ms |
| At most 8 restores on the last uncongested hosts | 1,320 | 53% | 548 / 2,657 | Five hosts had taken up to 157 each |
| Target of 75 ms, not 150 | 1,241 | 54% | 359 / 4,446 | |

After the first two seconds of the last two runs, the accepted p50 was 270 to 430 ms and the p99 1.3 to 1.9 s, with one
second at 9.7 s. **The promise of 300 ms is still missed under overload.** The handlers' own work, which the start
queue does not see, keeps about 2,000 threads runnable. The benchmark also counts a refused client's retries as start
latency, so its own p99 stays near 9 s.

Below the ceiling nothing got a 429: at 600 a second the p99 start was 36 ms, and at 1,200 it was 196 ms.

The earlier rule (journal/start-queue-bound.md) refused nothing in the first two runs. It subtracted the time in which
any copy waited for a page, and under this load some copy presumably always does.

## Fast period

No run refused anything, and all made 2,000 starts a second. "After" includes the lower priority of a local
cluster's hosts (`--host-nice 8`). The first two runs of each alternated.

| | Start p99 (ms) | Overhead p99 (ms) | Machine CPU per start (ms) |
| --- | --- | --- | --- |
| Before | 483, 347, 437 | 554, 464, 525 | 12.5, 12.1, 10.8 |
| After | 248, 470 | 1,564, 1,417 | 14.1, 14.5 |
| After, hosts at nice 0, generator at -15 | 193 | 654 | 14.7 |
| After, without `SCHED_FIFO` | 770 | 867 | 13.1 |

Here the result is mixed. `SCHED_FIFO` appears to shorten the start's tail, to cost about 1 ms of CPU, and to move the
backlog of the first second into the handlers. The hosts' lower priority appears to lengthen the overhead too. The
figures for the machine include other work, and these are too few runs to separate the effects. Neither was measured
on separate machines.

## Host priority and `SCHED_FIFO` on an idle machine

These runs had a fresh 32-core AMD EPYC virtual machine (Linux 6.18, cgroup v1, autogroups) to themselves, with the
generator at nice 0. It used 20 ms of CPU for each start, so the full profile overloads it, as in the slow period. The
fast period did not recur. The physical machine had other tenants, which adds noise to every figure below.

Commit `8c53088` ran `burst bench burst --seed N` for seeds 5, 6 and 7, after one discarded run. The four variants
alternated. Nice 8 was the default for 100 hosts, nice 0 is `--node-flag=--host-nice=0`, and "without" deletes both
`SYS_SCHED_SETSCHEDULER` calls from the launcher. Each cell has the three seeds in order. Times are in ms.

| | Nice 8, `SCHED_FIFO` | Nice 0, `SCHED_FIFO` | Nice 8, without | Nice 0, without |
| --- | --- | --- | --- | --- |
| Start p50 | 3,707; 3,745; 2,084 | 557; 777; 272 | 4,477; 3,371; 3,047 | 2,099; 3,332; 1,839 |
| Start p99 | 13,155; 52,765; 19,377 | 4,194; 6,072; 2,691 | 12,139; 10,465; 10,289 | 8,807; 10,745; 8,243 |
| Overhead p99 | 19,525; 54,956; 23,004 | 6,016; 7,216; 4,779 | 12,946; 11,264; 10,790 | 9,023; 11,003; 8,501 |
| First try, % | 99.0; 80.2; 55.6 | 88.4; 78.3; 96.5 | 100; 100; 100 | 99.3; 99.8; 80.0 |
| 503 at the first try | 198; 520; 1,251 | 71; 502; 121 | 0; 0; 0 | 0; 39; 0 |
| Refused after all retries | 0; 582; 3,914 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Decisions over 50 ms | 15; 3,690; 5,724 | 14; 344; 78 | 0; 0; 0 | 0; 0; 0 |
| Generator lag p50 | 1; 1; 2 | 75; 129; 6 | 1; 1; 1 | 1; 1; 1 |
| Generator lag p99 | 17; 115; 1,211 | 1,289; 2,306; 623 | 5; 5; 5 | 10; 11; 50 |
| Longest rerun delay | 16,178; 14,196; 23,211 | 1,447; 1,433; 1,507 | 12,773; 10,841; 10,659 | 9,227; 12,208; 4,683 |
| Starts a second | 910; 320; 647 | 1,504; 1,528; 1,922 | 1,295; 1,421; 1,489 | 1,626; 1,461; 1,667 |
| Machine CPU per start | 30.7; 80.4; 43.2 | 21.8; 22.0; 20.5 | 19.9; 20.0; 20.2 | 19.8; 19.9; 20.4 |

No run lost an accepted invocation or gave a wrong answer.

**A local cluster no longer lowers its hosts' priority.** The guess was that it would only move CPU to the generator.
It does shorten the generator's lag, but the median run's start and overhead, which include that lag, got longer. With
`SCHED_FIFO` the rate fell to between a fifth and three fifths. The cause of that collapse was not profiled.
Values between 0 and 8 were not tried: 0 had the better medians with and without `SCHED_FIFO`. The flag remains.

The table above leaves `SCHED_FIFO` open, so commit `48e50e0` (nice 0) ran with and without it at loads that the
machine can carry on average. The machine was another fresh one, and the seeds and the order were the same.

| `burst bench burst` | | With `SCHED_FIFO` | Without |
| --- | --- | --- | --- |
| `--starts 10000` | Start p50 | 7.5; 5.0; 6.1 | 7.1; 5.6; 7.9 |
| | Start p99 | 394; 488; 619 | 2,060; 946; 2,165 |
| | Overhead p99 | 960; 924; 1,140 | 2,179; 1,115; 2,478 |
| | 503 at the first try | 1; 0; 0 | 0; 0; 0 |
| | Decisions over 50 ms | 0; 0; 0 | 0; 0; 0 |
| | Generator lag p99 | 6; 4; 5 | 5; 4; 5 |
| | Longest rerun delay | 282; 178; 314 | 2,068; 1,171; 2,111 |
| | Machine CPU per start | 26.9; 25.1; 25.8 | 26.3; 25.8; 25.7 |
| `--starts 14000` | Start p50 | 201; 14; 22 | 52; 40; 74 |
| | Start p99 | 2,974; 991; 898 | 3,726; 3,967; 4,231 |
| | Overhead p99 | 3,460; 2,496; 2,831 | 4,120; 4,378; 4,753 |
| | 503 at the first try | 356; 3; 0 | 0; 0; 0 |
| | Decisions over 50 ms | 8; 0; 0 | 0; 0; 0 |
| | Generator lag p99 | 40; 9; 20 | 11; 7; 15 |
| | Longest rerun delay | 1,713; 1,609; 926 | 6,284; 3,563; 4,954 |
| | Machine CPU per start | 28.6; 23.6; 23.8 | 23.2; 23.0; 23.1 |
| `--hosts 16 --starts 14000` | Start p50 | 11.6; 5.6; 7.6 | 7.1; 9.3; 20.5 |
| | Start p99 | 548; 274; 413 | 434; 1,045; 837 |
| | Overhead p99 | 984; 635; 771 | 756; 1,480; 1,261 |
| | 503 at the first try | 0; 0; 0 | 0; 0; 0 |
| | Decisions over 50 ms | 0; 0; 0 | 0; 0; 0 |
| | Generator lag p99 | 3; 3; 3 | 3; 3; 6 |
| | Longest rerun delay | 729; 463; 592 | 593; 846; 1,021 |
| | Machine CPU per start | 17.8; 17.9; 18.4 | 18.0; 18.1; 18.5 |

None of these runs had a 429. The long starts are mostly those of the first three seconds.

**`SCHED_FIFO` stays.** At nice 0 it shortened the p99 of both start and overhead in 11 of 12 pairs, and the median
start p99 by 2 to 4 times. The guess that it lengthens the overhead was wrong. It has a price on a saturated machine:
at nice 0, only runs with it had late decisions (4 of 12, against none), and they had more 503s and a longer generator
lag. Presumably the mount lock otherwise holds back the load, but that was not traced. The 300 ms promise was kept in
only one of these 18 runs.

## Against the baseline

`burst bench burst --hosts 16 --starts 10000 --seed N` and the same for `cold`, seeds 5, 6 and 7. Commit `00b7dcd` and
the baseline `dfaf44c` alternated on one such machine, after one discarded run. Times are in ms.

| | `burst` | Baseline | `cold` | Baseline |
| --- | --- | --- | --- | --- |
| Start p50 | 4.2; 38; 4.2 | 40; 5,633; 2,944 | 4.8; 117; 4.3 | 38; 6,697; 3,617 |
| Start p99 | 22; 466; 34 | 2,198; 16,675; 8,485 | 96; 835; 113 | 542; 12,513; 5,862 |
| Overhead p99 | 165; 1,433; 248 | 2,216; 16,734; 8,508 | 588; 1,909; 450 | 671; 12,553; 5,899 |
| First try, % | 100; 99.99; 100 | 93.2; 28.9; 66.5 | 100; 99.91; 100 | 80.1; 7.1; 34.3 |
| Decisions over 50 ms | 0; 0; 0 | 152; 6,846; 2,285 | 0; 0; 0 | 1,622; 9,606; 6,770 |
| Generator lag p99 | 2; 12; 2 | 5; 154; 79 | 2; 12; 2 | 14; 928; 175 |
| Longest rerun delay | 93; 562; 109 | 442; 2,687; 1,504 | 245; 1,068; 203 | 554; 3,755; 2,232 |
| Machine CPU per start | 19.7; 24.8; 19.1 | 29.3; 43.2; 37.6 | 19.6; 24.1; 18.2 | 24.4; 38.9; 33.3 |
| kB per start | 95; 94; 95 | 219; 219; 219 | 95; 93; 95 | 219; 219; 219 |

Every answer was right. **The ratio of the medians overstates the gain.** Other tenants took CPU unevenly: over each
seed's two runs, the virtual CPUs waited for physical ones for 17, 205 and 1 s under `00b7dcd`, and for 3, 537 and 158 s
under the baseline. Only seed 5 is a fair pair. Each commit also used its own generator. The baseline's computes the
expected answers under load, and its CPU and bytes include the replays.

## Stopping the cluster

In the slow period, stopping 20,000 idle sandboxes took 102 and 132 s. Killing them right after their hosts took 85 to
98 s, with the kernel's task list lock at the top of the profile. They are now killed while their stopped hosts are
still their parents. That took 21 to 25 s, but in the fast period, in which the old way took 19 s. At 12,000
sandboxes, near the end of the slow period, it took 17 s. **The gain is therefore unproven.**

## One sandbox and overload

Three runs each of three commits, each on its own idle machine as above. They did not alternate, so their differences
are no measured gain. `go test -run '^$' -bench Latency ./internal/host/sandbox`:

| | Commit | Python | Go | Node.js |
| --- | --- | --- | --- | --- |
| Restore to first response p50, ms | `00b7dcd` | 2.83; 2.92; 2.80 | 3.60; 3.30; 3.30 | 6.10; 6.39; 5.48 |
| | `a76182b` | 2.52; 2.52; 2.52 | 3.55; 3.06; 3.00 | 6.38; 5.38; 5.39 |
| | `3c97251` | 2.80; 2.48; 2.63 | 3.47; 3.04; 3.42 | 5.56; 5.43; 5.82 |
| Private memory and page tables, KiB | `00b7dcd` | 748; 760; 744 | 820; 772; 588 | 1,048; 1,076; 1,060 |
| | `a76182b` | 760; 776; 756 | 812; 796; 704 | 1,068; 1,068; 1,056 |
| | `3c97251` | 764; 752; 752 | 764; 764; 772 | 1,064; 1,092; 1,040 |

`burst bench overload --seed N`, seeds 5, 6 and 7:

| | `00b7dcd` | `a76182b` | `3c97251` |
| --- | --- | --- | --- |
| Goodput, %; goal 90 | 90.6; 92.7; 91.8 | 90.9; 92.0; 92.0 | 92.4; 93.1; 93.2 |
| Decisions over 50 ms, of 6,610 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Longest decision for a 1 MB event, ms | 124; 125; 121 | 129; 125; 124 | 119; 86; 94 |
| Gateway memory, MB | 239; 235; 235 | 228; 234; 227 | 237; 226; 235 |
| Store memory, MB | 584; 606; 593 | 603; 585; 619 | 583; 579; 595 |
| Second function at the first try, %; goal 99, missed | 96.2; 97.7; 97.0 | 96.2; 97.8; 96.7 | 96.7; 97.7; 97.2 |

The count of late decisions exempts a 1 MB event unless its first response was a 429, because it has to be replicated.
Of the second function's 600 invocations, 11 to 20 first got a 429 and up to 5 a 503. All were served after a retry.
