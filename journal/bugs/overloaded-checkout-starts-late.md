# An overloaded checkout starts late (partly open)

**Found by** a developer (a model), with `burst bench checkout --rate 1200 --crash-at 0.5`.

**How it showed.** The p99 start was 951 ms, and 341 for the orders that the crash did not interrupt. In six later runs on 16 cores it was 300 to 490 ms in the step's first quarter second, before the crash.

**Cause.** A restore [waited for a warm sandbox](../cpu-overload.md) for up to 210 ms, and a call's for up to a second. The decision and the wait for a CPU come on top. An interrupted order's start also includes its first attempt.

**Fix.** The limit of 210 ms applies to calls too. [The changes to placement](../placement-in-the-sale.md#checkout) had not helped, and runs without any wait had half of the goodput.

Measured with `--cores 0-15 --duration 8s --bystander-rate 20` on an idle AMD EPYC machine, in alternating runs. No outcome was wrong.

| | Before | After |
| --- | --- | --- |
| Goodput, orders a second | 388; 534; 490; 431 | 549; 522; 413; 518 |
| p99 overhead, ms | 1,427; 792; 1,079; 2,181 | 714; 778; 1,564; 875 |
| p99 start of the orders that the crash did not interrupt, ms | 1,079; 285; 335; 340 | 237; 257; 283; 335 |
| That of all orders | 1,058; 711; 961; 1,323 | 292; 792; 1,167; 865 |
| Runs in fresh sandboxes | 1,310; 1,589; 1,646; 1,718 | 1,506; 1,631; 1,706; 1,474 |

The ranges overlap, so this shows no cost, and no certain gain beyond the bound on a call's wait.

**Open.** At nearly three times the capacity, the p99 start can still exceed 300 ms, most of all for the orders that a crash interrupts.

**Test.** `TestCallStartsWithinThePromisedTimeWhileTheCPUsAreShort`. `TestSlowRestoreAfterAWaitForAWarmSandboxStartsWithinThePromise` is the expected failure of what is open, with an assumed restore of 120 ms.
