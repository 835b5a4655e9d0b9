# Clocks that were wrong by seconds moved due times

**Found by** an independent tester (a model) of the core, in two ways. The fixes for [wrong clocks](one-wrong-clock-expired-the-queue.md) and [for a start](clock-before-its-first-sample.md) had been tested with errors of hours, and both finds lie below their thresholds.

## After a power loss

**How it showed.** One store's clock was 50 s ahead, and another store started late. 21 of 24 delayed events started 37 s early.

**Cause.** Two clocks within a minute of each other confirmed any time between them, so the store that sampled first kept its own.

**Fix.** While a store is missing, the middle clocks must agree within a second. With all stores the minute stays: one wrong clock is then outside the middle, and an even number of stores without time synchronization must still start.
Taking the earlier clock would start events early once the third store corrects it.

**Test.** `TestStoreTakesNoFirstTimeFromTwoOfThreeClocksThatDisagree`.

**Cost.** If all stores restart, one stays down and the two others differ by over a second, the queue waits until they agree. An error below a second can still be taken.

## A step of half a second

**How it showed.** One of two gateways had its clock stepped back by 0.5 s. A serial function's events, which they took in turn, ran out of order until that gateway's next sample.

**Cause.** Only a step of a second or more was compensated.

**Fix.** The threshold is 1 ms. Linux slews the wall clock and the monotonic one alike, so only a step separates them, or a preemption between the two parts of one reading. Compensating that is right too, and a second reading keeps it from causing a sample.

**Test.** `TestSmallStepOfTheWallClockMovesNoReading`.
