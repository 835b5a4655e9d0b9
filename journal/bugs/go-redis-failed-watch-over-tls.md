# With TLS, go-redis's `Watch` failed in every copy

Found by an independent tester (a model). go-redis does not check a TLS connection at checkout. The deploy relied on a retry, but `Watch` keeps its connection.

**Fix.** A TLS connection of go-redis is a barrier. See [reopened-connections](../reopened-connections.md).

**Test.** `TestOnlyIdleConnectionsOfGoPoolsKeepAFullSnapshot`.
