# The formats of cluster version 6

**Status:** built. The [payload references](payloads-outside-the-log.md), the [backlog](durable-queue.md) and the [routing](staged-releases.md) differ in details that their entries explain.

## Problem

Four planned changes touch the ledger: a journal of calls, queues, aliases and payloads outside the Raft log. Each earlier change
had added a flag to a command (`use_parts`, `keeps_event`, `counts_usage`, `tracks_replay`), because a replica may apply an old
command with a new binary and must write the same bytes as its peers did. Only tests that build four old binaries checked that, on the few commands that their load produced.

## One version for each command

| Option | Verdict |
| --- | --- |
| More flags | Four flags are 16 combinations, of which releases wrote five. |
| A version in the state, raised by a command | It suits finalizing a rolling upgrade, but a command that was built before the raise and applied after it would change its meaning. |
| **A version in each command** | Two bytes. The leader stamps it in one place, zero means versions 1 to 5, and a newer one stops the store. A rolling upgrade only has to choose which number to stamp. |

Old rules are in `ledger/compat.go`. A new rule applies to commands that have a version, and gets no flag.

## Golden logs

Each release applied 1,200 commands to its own ledger and 1,200 to its catalog, and recorded the state's hash after each.

| Source of the commands | Verdict |
| --- | --- |
| Captured from a cluster | Real, but a load test never sets the rare fields, and each release would need a patch. |
| Written one by one | They cover what their author remembers. |
| **Generated by reflection, inside the release** | Every field of that release is set, and one generator compiled in all four. |

Seven of eight commands are drawn again until they change the state. The logs cover 69% of the ledger's statements, including all
of its apply functions, and replay in about a second. They are weaker for the catalog's rollbacks, prewarms and working sets (23 to 33% of those functions),
whose commands must name an existing version.

The generator also writes commands that no leader proposes. Three had to be excluded:

- A cell size of zero made the two oldest catalogs loop for ever.
- A `Retry` that is due at time zero is a plain `Move` since version 4.
- A deploy with `created_unix_ms` keeps it since version 2. The gateways of version 1 did not send it.

Apart from these, the current code wrote the same bytes as all four releases.

## The agreement

| Feature | Command kinds | Fields in existing messages | Stored form |
| --- | --- | --- | --- |
| Journal of calls | 20 to 29 | 50 to 59 | Entries under their own keys, so an append does not rewrite the record. Appends are fenced by the assignment, and idempotent by index. |
| Queued calls, retries, suspended callers | 30 to 39 | 60 to 69 (the clock: 70 to 79) | A `LedgerRecord` with an explicit state, in one queue for each function. The admission of root invocations bounds their number, so they stay in memory. |
| Backlog of queued events | 30 to 39 | 60 to 69 | A table on disk only, keyed by function, due time and ID, with an index by ID. `Enqueue` names no version. `Promote` picks it, and makes a record for the queue above. `Cancel` saves an error for either. |
| Aliases and canaries | 40 to 49 | 80 to 89 | One `FunctionRouting{sequence, versions, aliases}` travels through the deploy's fence in place of one version. `Accept` and `Promote` carry the qualifier, and the ledger picks the version from the routing and the ID's hash. |
| Payload references | 50 to 59 | 90 to 99 | `PayloadReference{sha256, byte_count}` stands beside each `bytes` field of an event, result or journal entry. The bytes are synced on a quorum before the command is proposed, and expire with the result's bucket. |

A single table on disk for calls and events alike was rejected: every call would pay for an `Enqueue` and a `Promote`, and a three-call order is the hot path.
Every key outside the result buckets takes memory today (`kv.BucketTable`), so the backlog needs a second kind of table there.
