# `burst ready` passed for sandboxes that admission refused

Two independent testers (models) saw it pass for a paused function, for 100 sandboxes of a caller that could start 68, and for 5 more of a function whose cap of 5 was in use. The dashboard's "Ready to start" did the same.

**Cause.** It had its own model of capacity: free slots and memory, cut at the cap.

**Fix.** A scheduler passes the hosts' room through the check that admits arrivals, so reservations count too. The gateway subtracts the runs in progress from the cap, and names a pause. The tester's case now gives 68 and 68.
A cell's admitted count goes first to the hosts that store the version. The hosts' CPU load and the memory that a caller leaves for its callees on one host are still not counted.

**Tests.** `TestReadinessCountsTheArrivalsThatAreAdmitted`, `TestReadinessCountsWholeCopiesAndAlwaysNamesACause`, and `TestDashboardAgreesWithStatusThroughFailures` for the pause.
