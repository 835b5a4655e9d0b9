# Review of the store, the scheduler and membership

A model that had not written the code read every line outside the tests of `internal/store/{replication,router,ledger,dispatch}`,
`internal/scheduler` and `internal/membership`, about 11,000 lines, against the five promises and the style rules. Of the tests
it read the dispatch and router tests and the scheduler's fixture, and only the names of the rest. It also ran `duplicates` and
`deadcode`, and compared `docs/{store,invocations,scheduling}.md` with the constants in the code.

It found no way to lose an acceptance or to commit two results.

## Fixed

| Finding | Consequence | Test |
| --- | --- | --- |
| Stores sent announcements and view changes to all hosts together | 503s at 2,000 hosts; see [store-fan-out.md](store-fan-out.md) | `TestAnnouncementsToHostsAreSpreadOverTime`; none for view changes |
| No second path between a leader and a live host | Invocations waited out a partial partition; see [ledger-coordinator.md](ledger-coordinator.md) | `TestInvocationsFinishWhileStoresAndHostCannotReachEachOther` |
| A store closed only the connections to hosts that it had seen in a view | One opened by a release to any other host reconnected forever | `TestConnectionToADepartedHostIsClosed` |
| A host's prewarm counted as all or nothing. Found by running the command, not by reading. | A request above the free capacity reported 0 sandboxes | `TestPrewarm` |
| `Place` had a 3 s timeout above the placer's own 2 s, with a comment that named a wrong queue time | A context and a timer for each start | |
| `ledger` restated the storage interfaces of `replication` | Both now use `internal/store/kv` | |
| "Founding" and "pulse" | Now "bootstrap", `ClusterIdentity` and "heartbeat" | |

## Left

| Finding | Why |
| --- | --- |
| `duplicates` pairs the constructors of `catalog` and `dispatch` | Each fills the defaults of its own configuration. They share a shape and no logic. |
| A host that cannot reach the catalog's leader gets no view changes, and cannot register again if its epoch ends | It keeps its lease through its scheduler, so this matters only with a second failure. |
| A scheduler answers with an unacknowledged host after 10 ms | If that host has lost power, the invocation waits for the lease to expire. Waiting for the acknowledgement would delay starts on every busy host. |
| A run is identified by invocation, assignment and host epoch | A report that is delayed for longer than the result retention could complete a later invocation with the same ID on the same host. The default retention is 24 hours. |
| A router never closes its connection to a removed store | One attempt a second for each such store, until the node restarts. |
| A leader keeps a token pool for each capped function until its term ends | It is one small struct for each. |
| `membership.SleepWithJitter` is general, and `NewStaticWatcher` serves only tests | Moving them would touch many packages and change no behavior. |
| `mailbox` and `outbox` are hand-written | Both hand the whole backlog to one consumer without blocking producers, which a channel cannot. |
