# One function's timers failed other functions

Found by an independent tester (a model) of the guards. A function that created POSIX timers until it was refused made a Go function
on the same host exhaust its attempts.

**Cause.** All sandboxes count against the pending signals of the user that creates their namespaces. At that limit the kernel drops
a signal's sender, and the supervisor took Go's own SIGURG for a signal from outside.

**Fix.** Each sandbox has a limit of 1,024, and [an owner of its own](shared-user-limits.md). A signal without a sender
has user 0, which no outside sender has in a sandbox, and is no longer taken for one.
`TestPendingSignalsHaveALimitThatCostsOnlyTheFunction` fails without it, and the tester's case passes.
