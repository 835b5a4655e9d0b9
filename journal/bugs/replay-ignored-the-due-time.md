# The replay of a cancelled event ran before its due time

Found by an independent tester (a model) of calls. A seat's release with `--delay 10m` was cancelled and replayed, and ran within a second.

**Cause.** The failed event kept its class but not its due time.

**Fix.** From cluster version 8 on it keeps a due time that is later than its arrival, and the replay gets the remaining delay. A failure that was saved earlier has none, and is replayed at once as before.

**Test.** `TestQueue`. The tester's script uses `burst replay --failed`, which [now leaves cancellations out](cancellations-counted-as-failures.md), so it passes without a replay. A copy with `--cancelled` was run too.
