# A stranger's requests that stopped every function

An independent tester (a model) of the known limits sent 32 requests of 2 MiB, which the handler could not parse, to a public URL. Their failed events filled a quota of 64 MB,
and every other function got 429, also after the public one was deleted. All functions had one account.

Each function now has a share ([result-space.md](result-space.md)). Two later changes could have reopened the case, and are bounded:
[calls](callers-charged-for-the-platform.md) may exceed their function's share, and [every failed event](lost-failed-events.md) is kept.

`TestOneFunctionCannotTakeTheResultSpaceOfOthers` and `TestCallsCannotTakeTheSpaceOfOtherFunctions` show it. In the tester's case 8 of 60 requests are now accepted, and the other
function runs. The cost is that a function, and its callers, are refused while a seventeenth of the space is left.
