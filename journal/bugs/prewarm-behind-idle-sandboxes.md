# A prewarm that got nothing on idle hosts

An independent tester (a model) of the checkout prewarmed 10 sandboxes while no slot was busy, and got none. Another function's peak had left an idle sandbox in every slot for 5 minutes,
and prewarming evicted nothing, so that two prewarms would not undo each other.

Hosts now report which idle sandboxes a prewarm holds, and a prewarm evicts the others, oldest first.

`TestPrewarmEvictsOnlyWhatNoPrewarmHolds` and `TestPrewarmTakesTheSlotsOfIdleSandboxesThatNoPrewarmHolds` show it. The tester's case was rerun and passes. The function that loses its idle
sandboxes pays a restore for each.
