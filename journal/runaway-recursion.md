# One recursive invocation that starved every other function

An independent tester (a model) of the guards invoked a function that makes three `Event` calls to itself. It held 40 of 40 slots, and another function got 429 for 97 to 100 of 100
requests. The room that callers leave halves with each level, and calls were exempt from the fair share.

Applying the share to all calls would deadlock recursion, because the deepest call may find only the slots that the share keeps. So the limits are built into the levels:

- Callers of every depth leave up to three slots, which are part of the fifth that they left before.
- A function that may call itself has all of its levels below the limit of other callers' arrivals.
- A callee that calls nothing cannot deadlock, so the fair share applies to its calls once it has half of a cell.

`TestCallsOfOneFunctionLeaveSlotsToOthers` and `TestFanOutLeavesSlotsToOthers` show it. In the tester's case the other function now gets 100 of 100.

A function that may call itself gets up to 18 slots fewer in each cell. Runaway recursion through two or more functions leaves room only to functions that make no calls:
`TestMutualRecursionLeavesSlotsToOtherCallers` is expected to fail. Limits for each function do not help there, since the members of a cycle would each take one.
