# `burst doctor` told a cluster with enough nodes to add nodes

Found by an independent tester (a model), with a gateway that was still drained.

**Cause.** It had one fixed text for every cluster that was not fully replicated and had no problem.

**Fix.** It prints the status's findings, which name the cause.

**Test.** `TestDoctorNamesWhyAClusterCannotLoseANode`.
