# No imports between roles, and one meaning for each term

**Status:** built. [The architecture](../docs/architecture.md#source) has the layout, and [the glossary](../docs/glossary.md) the terms.

## Imports

Each role but the scheduler imported packages of another, and `wire` imported one of the store's. `TestNoRoleImportsAnother` reads every import. It forbids shared packages to import a role too, which
closes the indirect paths: the gateway had reached the catalog through `backup`, and the sandbox through `buildinput`. Tests may combine roles.

| What was shared | Now |
| --- | --- |
| The path from an HTTP request to a shard, which a host serves to its handlers | `frontend` |
| Credits and placement | `scheduling` |
| The client's end of backups, finalization and accepted losses | `storeadmin`, cut out of `replication`. The restore is `store/restore`. |
| CPU features and load; records; change IDs; counts of results | `machine`, `kv`, `change`, `activity` |

**Not chosen:** moving `policy.Fleet` into `store/placer`. It shares the rules of caps and zones with the scheduler's `Cell`, file by file, and every test of the package drives both in one simulated world.
`delivery` holds both ends of its protocol in the same way. Passing the store's functions to the gateway as configuration would have satisfied the test and kept the coupling.

## Terms

| Term | Keeps | Its other meanings became |
| --- | --- | --- |
| Token | A client's credential | A cap's **permit**, and a registration's nonce |
| Lease | A member's | A **reservation** of memory or of a transfer window, and a slot's timeout |
| Credit | A scheduler's grant, whose message was `Placement` | A chunk's pass count, and a version's retention for each start |

No field number changed. Three gRPC methods still say `Tokens`, because their names are on the wire. The kernel's file leases, the token bucket and other products' tokens keep their own names.

## Code for old programs

Every remaining mention of an earlier release reads stored data, or serves the previous release during a rolling upgrade, with two exceptions. Each is one check that turns a cluster from before version 6 into an error:
a deploy's "upgrade the cluster", and the refusal of `burst drain` to judge a status without conditions. Without the second, it would report a node as drained while problems remain. I deleted the first, and put it back for its test.
`disk_lost` stays in the query, where it is now the documented API.

## Assertions that could not fail

`ExpectIntermittent` skipped its test whatever happened, and is deleted. The 50 ms decisions under saturation are a threshold of `burst bench rate-overload`, and its test now asserts only the answers.
How late a handler that spins on `sched_yield` times out depends on the kernel's scheduler. A unit test has the documented bound, and an end-to-end case shows that yielding does not disable the timeout.
