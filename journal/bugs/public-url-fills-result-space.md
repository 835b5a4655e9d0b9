# A stranger's requests that stopped every function

An independent tester (a model) of the known limits sent 32 requests of 2 MiB, which the handler could not parse, to a public URL. Their failed events filled a quota of 64 MB,
and every other function got 429, also after the public one was deleted. All functions had one account.

Each function now has a share ([result-space.md](../result-space.md)). Two later changes could have reopened the case, and are bounded:
[calls](callers-charged-for-the-platform.md) may exceed their function's share, and [every failed event](lost-failed-events.md) is kept.

`TestOneFunctionCannotTakeTheResultSpaceOfOthers` and `TestCallsCannotTakeTheSpaceOfOtherFunctions` show it. In the tester's case 8 of 60 requests are now accepted, and the other
function runs. The cost is that a function, and its callers, are refused while a seventeenth of the space is left.

## The function's own callers with a token

Failing requests could still use up that function's share, and its callers with a token were then refused too. A public URL now stops when its function, or one that it can reach, holds
8 times the room left, and other callers at 16 as before. The status names it.

That threshold alone would not hold: the space is polled every 100 ms, in which small requests can fill a small quota. So each shard also counts what it has saved since the poll, and the requests in
flight cannot take a function above 12 times the room. A separate account for anonymous callers would have needed a new stored counter; dropping their events was [tried and undone](lost-failed-events.md).

`TestFailingRequestsOfStrangersLeaveAFunctionOpen` failed without the fix, and `TestPublicURLStopsBeforeCallersWithAToken` covers callees and the status. A first version of the end-to-end test waited for the
threshold, and timed out: in a quota of 2 MiB, the limit on requests in flight stops the URL first. The cost is that a public URL alone gets 8/9 of the space in place of 16/17.
Strangers can still stop the URL for other callers without a token.

`TestOneFunctionCannotTakeTheResultSpaceOfOthers` had come to accept any 429, and a single kept event. It now counts only refusals for space, needs the seven requests that fit, compares each kept event, and
runs the other function to its result.
