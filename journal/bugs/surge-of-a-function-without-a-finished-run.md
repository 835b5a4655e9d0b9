# A surge of a function that has never run starts late (partly open)

**Found by** an independent tester (a model); see [overload of the CPUs](../cpu-overload.md).

**How it showed.** At twice the capacity, about 120 runs got fresh sandboxes at once, and started up to 2.9 s late.

**Cause.** Restores wait for a warm sandbox only once a run has ended and shown its cost. Each further sandbox postpones that.

**Fix.** A run in progress stands in, once it has used 30 ms of CPU and while it keeps computing. A handler that holds its sandbox sleeps, so its restores do not wait. Hosts that lack the version ignore the rule, because no refusal may follow from a cold version.

Measured with `burst bench compute --hosts 1 --slots 256 --host-cores 4 --state-mb 4 --starts 1200 --duration 6s --lead-in 0s`, five times the capacity, on an idle AMD EPYC machine. `56da41de` alternated with the fix, which came with other changes.

| | Before | After |
| --- | --- | --- |
| Restores | 85; 97; 78 | 75; 31; 61 |
| p99 overhead with retries, ms | 2,154; 2,546; 1,921 | 1,817; 1,345; 1,534 |
| p99 wait for the restore, ms | 123; 115; 191 | 302; 60; 55 |

At twice the capacity the two were equal, and I did not reproduce the 2.9 s. That function probably had a costlier first run, or waited for pages.

**Open.** While the first runs wait for pages, or for calls, no cost is known.

**Test.** `TestSamplerReportsACostlyRunOnlyWhileItComputes`. `TestSurgeOfAFunctionWithoutAFinishedRunIsReportedWhileTheCPUsAreShort` is still expected to fail.
