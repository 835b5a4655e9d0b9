# Accepted checkouts that were charged and then timed out

## How it showed

Independent testers (models) of the checkout, of request histories and of the stores saw accepted callers save `Sandbox.Timeout` after their payment.

| Trigger | Failed | Cause |
| --- | --- | --- |
| Another function reaches `--result-quota`, or one disk fills | 10 of 10 | Calls were refused for space like arrivals. |
| The link between one store and one host fails | 26 of 60 | Hosts took no detours. |
| The callee's host pauses | 5 of 5 | The caller's 3 s ran out before the failure was detected. |
| Five other functions overload the slots | 4 of 6 | A refused call polled, and arrivals took every freed slot. |

## Fix

Calls go first at each stage:

- They use the room that is kept for accepted work. That alone would let a public function fill the stores through its callee, so an arrival is refused
  when any function that it can reach has used up its share, and calls stop at twice that share.
- A call without a slot is accepted, up to 64 for each function and shard, and queues at the scheduler like a rerun.
- A host takes detours from its first caller on.

For whatever wait remains, one rule decides: a call counts against its caller only for its callee's own time and for waits at the callee's cap. A result states
the callee's time. For an unanswered call the caller's host asks the callee's, but only when the timeout is due, so ordinary calls cost no message. That host
measures its own calls in turn, and one that does not answer counts as stalled. After a minute of stalls the caller runs again, which also ends a deadlock; a wait
for space is exempt, since a rerun would not help. A handler that fails after giving up on a stalled call runs again too.

Excluding all time spent in calls was rejected: a caller would never time out on a slow callee. Holding back a timeout until the callee's lease had been renewed
would have delayed real timeouts by seconds, and covers no chain.

## Tests

`TestCallerTimesOutOnlyWhileItsCalleeRuns` in `test/e2e`; `TestOnlyAWaitForThePlatformIsAStall` and `TestStallIsLimitedUnlessSpaceIsShort` in `host/calls`;
`TestFailureThatAStalledCallHasCausedIsAPlatformError` and `TestHandlerTimeExcludesTheStallsOfDeeperCalls` in `host/runs`; `TestNestedCallsQueueForTheSlotsOfAFullFleet`,
`TestCallsUseTheRoomForAcceptedInvocations`, `TestCallsCannotTakeTheSpaceOfOtherFunctions` and `TestHostWithDetoursReachesALeaderBehindAFailedLink`.
The testers' six cases were rerun and pass.

## Cost

A caller can outlast its timeout by a minute, and without limit while space is short; it holds its slot meanwhile. Results may exceed the quota by an eighth or 64 MiB.
A real timeout with a call open comes two round trips later. Hosts that run callers probe a dead store through the others.

## Calls that the handler gave up

An independent tester (a model) read these in the code, and unit tests showed them. Neither was shown on a cluster.

- The stall of an abandoned call was not added to a later call's, so a handler that fell back to another call could save `Sandbox.Timeout`. A timeout after an abandoned call
  that mostly stalled now runs again, as any other error does. Adding the stalls would need the whole history of a run's waits, since an abandoned one is measured after later ones have begun.
- An abandoned call was measured only when the handler failed. If its callee had run by then, that time hid the stall. It is now measured once, when it is abandoned.

`TestFailureThatAStalledCallHasCausedIsAPlatformError` and `TestAbandonedCallStaysStalledWhenItsCalleeRunsLater` failed without the fixes. The cost is two messages for each abandoned call.

A rerun at the limit of a minute still counts as an attempt, as the manual says. Otherwise a handler whose calls always add up to that limit would never end, and
the next run would not learn that an earlier one may have made calls, which it does from the attempt's number.

## A handler that stopped waiting, with the connection open

An independent tester (a model) of the core filled the fleet for 7 s. A caller that gave up with `future.result(timeout=3)`, or 100 ms before its deadline, saved its error, and the
payment ran afterwards. Only a closed connection counted as giving up, and only an error after the deadline as a late one.

On the first four attempts, an error now runs again if an open call has mostly stalled, for 250 ms or more, or if stalls have taken a tenth of the timeout and more than was left of it.
The floor keeps the ordinary start of a parallel call from excusing an error, and the limit on attempts keeps a function's own error from becoming `Platform.AttemptsExhausted`.

`TestErrorOfAHandlerThatMayHaveStoppedWaitingIsDoubted` failed without the fix; `TestOpenCallIsStalledOnlyAfterALongWaitForThePlatform` covers the floor. The tester's six orders now succeed.
The cost is that a function's own error can run up to four more times while the platform is slow.

## A timeout that expired before its calls were measured

`TestCallerTimesOutOnlyWhileItsCalleeRuns` failed once in about ten runs at a load average of 60. Its assertion was not kept, but the times in its logs fit a caller that timed out while its callee
waited for a slot. Reading gave a cause: one clock decided when to measure the calls, and another when to expire. The first also counts the stalls before the delivery of the event, where
a wait for pages and a pause of the host can overlap and add up to more than the time that passed. It was then behind the timer, which expired without a measurement. This was not reproduced.

The timer now asks for the measurement itself, each time that it is due. `TestTimeoutExpiresOnlyAfterItsStallIsMeasured` fails without that call.

## The parts of a large result

An independent tester (a model) of the core cut a host's link to a store after the headers of a result of 6 MB, and 2 of 9 callers saved `Sandbox.Timeout`. A call's wait had ended with its first byte.
The time between two parts is now a wait of its own, and a response that is aborted for lack of a part counts as abandoned. The time that the handler takes to read stays its own.
`TestWaitForAPartOfAResultIsAStall` failed without the fix.
