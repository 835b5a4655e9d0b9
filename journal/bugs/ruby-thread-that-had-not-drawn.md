# A Ruby program with a drawing thread got a full snapshot

`TestRubySandboxesDrawAsFreshProcessesDo/drawing_ractor` once got `full`. Its program slept for 50 ms and assumed that its thread had drawn by then.

With 12 deploys at a time on two busy cores, that program got `full` in 0 of 48 deploys, and without the sleep in about a third. A variant also returned the thread's
*first* value. That differed between two copies of each of 22 such snapshots, so the draw followed the snapshot and none was missed: a ractor seeds its generator
at its first draw. In the run that was not cut short, 30 copies of each of 10 such snapshots also passed the comparison with fresh processes.

The two programs now wait for their first value. `waiting_ractor` is the other order, which must stay `full` and draw fresh values.
