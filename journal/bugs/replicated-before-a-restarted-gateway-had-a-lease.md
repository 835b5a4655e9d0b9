# The status was fully replicated before a restarted gateway had its lease

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** In the manual's rolling restart, a node that had led the catalog came back within a second, and waited 5 s for its predecessor's lease. The status was fully replicated after 1 s, so the next node was restarted too.
A crash of the third then left no gateway that passed `/healthz`, for up to 2 s.

**Cause.** The status took the new process's answer for that of the old member, which was still listed.

**Fix.** Each node reports whether its gateway or scheduler lacks a valid lease, and the cluster is not fully replicated while one does. Nodes of ebdd70f1 report none.

**Test.** `TestClusterIsNotFullyReplicatedWhileANodeLacksItsLease`.

**Cost.** A rolling restart takes up to one lease longer for each node.
