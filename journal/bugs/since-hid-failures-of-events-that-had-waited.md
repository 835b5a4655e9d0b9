# `--failed --since` omitted an event that had just failed

Found by an independent tester (a model) of a sale. With `--delay 10m` and `--since 10m`, no failure was ever listed or replayed, and both commands exited with 0.

**Cause.** The listing's index is by arrival, and `since` was a bound of its scan.

**Fix.** From cluster version 8 on, a failure's entry has the time at which it was saved, and a list of failures selects by that. The index keeps its key, so the order, the cursors and older entries are unchanged.
A second index by that time would have read less, but needed both forms merged in every page for as long as older results are kept.

**Cost.** A list of failures with `--since` may read all of a function's failures, as a list of unfinished invocations reads its whole queue.

**Tests.** `TestPagesListEveryMatchOnceInOrder` and `TestQueue`.
