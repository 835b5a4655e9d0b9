# One function's surge got another's runs killed (partly open)

Listed as a limit in this journal, and reproduced by an independent tester (a model). A function that was measured small allocated
100 MB in 40 runs. The kernel killed the largest sandboxes, which were another function's.

**Fix.** A running sandbox's `oom_score_adj` is lowered by the memory that it was admitted with, so the kernel kills the one that is
furthest above its share. No sample has to come before the surge.

| Attempt | The tester's case |
| --- | --- |
| The share is the estimate at admission | Failed 1 of 7. Spare processes had the highest score, and their deaths failed a self-test. |
| Spares score lowest, and shares go to the earliest runs until the capacity is used | Failed 3 of 6. The surge held every share, and the other function's later run had too little. |
| The functions with the most give up the excess, at every sample | Passed 10 of 10; in one, no invocation of the surge had finished. |

**Tests.** `TestLargestFunctionGivesUpTheSharesThatExceedTheCapacity` and `TestMemoryShareLowersTheOOMScore`. **Cost.** One write to
`/proc` in each start, and two in each run that needs a thousandth of the host's memory. The surging function's own runs are still
killed and run again.

## The first run took the others' shares

After ebdd70f1 the case failed again, in 6 of 16 runs: one run of the other function was killed, always its last. A function's first run is admitted with its whole limit, which now includes
512 MB of `/tmp`, and the excess was given up in proportion. By arithmetic, a later run of 150 MB kept about 60. The kernel's scores at a kill were not captured.

The runs now get equal parts of their function's limit (`TestRunThatBeganUnmeasuredTakesNoShareFromLaterRuns`). Side by side, 3 of 8 runs failed before and 0 of 8 after.
Of 15 other runs with the change, 4 failed in another way, at a load average of 140 to 165 with four such clusters on 11 cores: hosts at their memory limit lost their leases, so all runs were repeated.
In two of the three whose logs were read, one run of the other function was also killed. That is not explained.

## On a machine that is also short of CPU (open)

This section describes an attempt, commit `6a69dcef3`, which [was undone](#why-the-common-limit-was-undone) with its tests.

Those failures repeat reliably with three such clusters on 4 cores beside 36 busy loops, each in a session of its own. Samples of the hosts' cgroups and threads, and the kernel's reports of its kills, showed three causes.

| Cause | Change |
| --- | --- |
| A host and its sandboxes had one limit. A victim without a CPU takes seconds to exit, and meanwhile the host had no page cache left, and its threads spun in reclaim or waited in `mem_cgroup_out_of_memory`. | The cgroup of all sandboxes has a limit of its own: their use, plus the available memory, less a twentieth or 256 MiB. The host renews it with each sample of its capacity. |
| The other function's runs were measured before they had allocated. They were killed at 127 to 154 MB with scores of 963 to 980, which are shares of 17 to 30 MB. | Until a function has ended a run on the host, each run counts as its whole `--memory`. A function's runs get equal parts. |
| A share had no margin. Twenty runs that grow together exhaust the memory while each is a few MB above its share, which is less than the error of an estimate. | The shares now sum to the limit. An eighth of it, and whatever no run was admitted with, is divided equally among the functions. |

By reading, the kernel also ranked a sandbox by the pages that it shares with other copies, and not by its `/tmp`. The share is now corrected by the sampled difference.

| Build | Runs in which the other function ran again | With a lost lease |
| --- | --- | --- |
| Before, alternating with the last row | 6 of 6 | 6 |
| A common limit that stayed 4 MiB above the use, and margins | 3 of 3 | 3 |
| That limit only falls while there is no room | 3 of 3 | 0 |
| **All changes** | **0 of 6** | **0** |

**A wrong step.** The first limit was never set below the use plus 4 MiB, so that setting it killed nothing. It rose by that much at every sample, and reached the host's own.

**Tests.** `TestSurgeKillsNoRunOfAnotherFunction` (seeded), `TestFilesInTmpCountAgainstAShare`, `TestSandboxesTogetherGetOnlyTheRoomOfThePool`, `TestLimitWithoutRoomDoesNotFollowTheUseUpwards`
and `TestSandboxesOfAHostHaveACommonLimitBelowTheMachinesMemory`. Two earlier tests expect the new shares.

**Cost.** A sandbox can no longer use the host's reserve. Each sample of the capacity reads four more files and writes one, and a sandbox's score is written up to four times a second.

**Limits.** If both functions are new to a host, or both exceed their estimates, each has half of the memory, and the one that uses more loses a run. Hosts that share a machine can each grow into the same
available memory between two samples. `--cgroups=false` has no common limit, and cgroup v2 was not run.

`burst bench burst --hosts 12 --starts 2400 --host-cores 2 --control-cores 6 --state-mb 48 --lead-in 4s` shows no cost, in alternating runs on an idle AMD EPYC machine. The later build has other changes too.

| | `73d9dd83` | `16494224` |
| --- | --- | --- |
| p99 start, ms | 30; 26; 11 | 11; 12; 11 |
| Hosts' CPU time for each start, ms | 16.1; 12.9; 13.5 | 12.8; 13.7; 14.1 |

## Why the common limit was undone

An independent tester (a model) found two regressions of `6a69dcef3`, on cgroup v1 with a host alone in 1 GiB. Neither occurs on `73d9dd83`.

| How it showed | Cause |
| --- | --- |
| With 650 MB of reclaimable directory entries in the host's cgroup, a run of 700 MB was killed six times and saved `Platform.AttemptsExhausted`. | Version 1 does not report reclaimable slab, so it counted as used. The lower limit then kept all pressure from the outer cgroup, and the kernel had no reason to reclaim it. |
| A deploy was killed with 85% of the memory free, just after a neighbour had exited (3 of 3; 1 of 7 at a random time). | An idle host renews the limit every 5 s, and a build requests no sample. |

**The wrong guess** was that an estimate of the available memory, which is good enough to delay a run, is good enough to kill one. It is always late, and only the kernel knows what it can reclaim.
These kills need no shortage, and the old bug needs two and only repeats runs, so the old bug is back.

| Option | Why not |
| --- | --- |
| Sample before a build, and count all kernel memory as available | It leaves a neighbour that exits between two samples, and caches that `MemAvailable` omits, such as ZFS's. |
| A fixed limit: the outer limit less a reserve | Not tried. It cannot be stale, but protects nothing once the host or a neighbour uses more than the reserve. |
| `memory.min` for the host's own cgroup | Not tried. It needs version 2, and is the next thing to try. |
| Keep the new shares without the limit | The kernel scales `oom_score_adj` by the limit that was reached. The margins and the correction for shared pages assume that this is the pool's, and were measured only with it. |

Only one part stays: on version 2, reclaimable slab counts as available.

**Tests.** `TestSandboxesOfAHostHaveNoCommonMemoryLimit`. `TestSurgeKillsNoRunOfAnotherFunction` is an expected failure that shows the wrong victim. The lost lease has no deterministic test.
