# With `lib/pq`, `Ping` and `Conn` failed in every copy

Found by an independent tester (a model). The deploy closed the pool's connections and relied on the retries of `database/sql`, which makes none for these two.

**Fix.** A connection of `lib/pq` is a barrier. See [reopened-connections](../reopened-connections.md).

**Test.** `TestOnlyIdleConnectionsOfGoPoolsKeepAFullSnapshot`.
