# Ruby's `rand` repeated if another thread had used it first

**Found by** an independent tester (a model) of the clients: after `Thread.new { rand }.join` during initialization, ten copies gave one value on the main thread.

**Cause.** Ruby allocates the default generator at its first use, so it lay in that thread's malloc arena. Only `[heap]` was searched.

**Fix.** The search covers the written pages of every anonymous mapping, which also renews other threads' `Random.new`. It reads the object heap too, once in a deploy.

**Test.** `TestRubyCopiesRenewTheGeneratorsOfOtherThreads` fails without the fix. The tester's case was rerun.
