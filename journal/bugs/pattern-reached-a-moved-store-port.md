# An egress pattern reached a store's new HTTP port

An independent tester (a model) restarted a store with another `--http-listen`. A function with a matching pattern then read its `/metrics`.

**Cause.** A host kept a store's first URL for ever.

**Fix.** It asks again, and keeps the last answer only while the store is silent. Asking on the connection's path every 5 s would have stalled egress for 0.5 s each time during a partition,
so under steady use the query runs in the background from 2.5 s on. The new port is open for at most 5 s after the store answers.

**Test.** `TestNodePortsFollowAStoresHTTPPortAndKeepItWhileTheStoreIsDown`.
