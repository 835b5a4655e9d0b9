# An event that a host had rejected escaped its queue's rules

**Found by** an independent tester (a model) of the core, by reading. The simulation reproduced all four effects; no real cluster was tried.

**How it showed.** An event whose host rejected the release kept that slot in its record while it [waited as an event](rejected-event-takes-the-room-for-arrivals.md),
for as long as the fleet was full. It then ran after `burst cancel --queued`, after `burst delete`, beyond `--max-queue-age`, and on the version that a deploy had replaced.

**Cause.** Each of these rules applies to the backlog, and the record had left it for good.

| Option | Verdict |
| --- | --- |
| Place it as accepted work | It takes the slots that are kept for arrivals, which was the earlier bug. |
| Commit a record without a slot | That covers the cancellation and the deletion. The version and the age need two more rules. |
| Return it to the backlog only when another placement is refused | The rules still miss it during that placement and its backoff of up to 2 s. |
| Return it to the backlog at once | Chosen. |

**Fix.** The new command `Demote` puts the record back at its due time and epoch, without a version. Its assignment goes on counting, so a late command cannot name a later run.
The next placement avoids that host once, and from the fourth rejection on the record backs off. The promotion decides by the record's count of demotions, and not by the command's version, because a new leader may still propose at version 7.

Two readers had relied on records only ever leaving the backlog. A read of the ID would have found neither form and waited for the result, and a listing could have missed it.

**Tests.** `TestRejectedEventIsTreatedAsQueued` and `TestEventThatEveryHostRejectsBacksOffAndAnswersReads`. The simulations' stale placements now cause demotions, which the checker follows.

**Cost.** One more commit for each rejected event. It needs cluster version 8, so the bug remains until `burst finalize`. An event counts as running from its promotion until the demotion has committed.
