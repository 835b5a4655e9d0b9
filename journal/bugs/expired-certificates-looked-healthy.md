# With expired certificates the status was healthy and fully replicated

Found by an independent tester (a model). Open connections kept working, but every large event got 503, and a restarted store could not rejoin.

**Cause.** Nothing compared a node's expiry with the clock.

**Fix.** Every node reports its expiry, hosts through their schedulers. An expired certificate is a finding, and clears `fully_replicated`. A near expiry stays with the alert: as a finding, it would keep a cluster with short-lived certificates degraded for ever.

**Test.** `TestStatusNamesExpiredCertificatesUntilTheyAreRenewed`.
