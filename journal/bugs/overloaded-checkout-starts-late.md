# An overloaded checkout starts late (open)

**Found by** a developer (a model), with `burst bench checkout --rate 1200 --crash-at 0.5`.

**How it showed.** The p99 start was 951 ms, and 341 for the orders that the crash did not interrupt. In six later runs on 16 cores it was 300 to 490 ms in the step's first quarter second, before the crash.

**Cause.** A restore [waits for a warm sandbox](../cpu-overload.md) for up to 210 ms, and a call's for up to a second. The decision and the wait for a CPU come on top. An interrupted order's start also includes its first attempt.

**Tried.** Only the measurement; [the changes to placement](../placement-in-the-sale.md#checkout) did not improve it. A shorter wait is untried. Earlier runs without any wait had half of the goodput.

**Test.** `TestCallStartsWithinThePromisedTimeWhileTheCPUsAreShort` is expected to fail.
