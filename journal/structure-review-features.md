# Structure review: the changes since 5f5ce0b

## Problem and method

About 47,000 lines were added in parallel, each area without sight of the others, so twins were likely. A model that wrote
none of them read the non-test Go code of `internal/gateway` (not the dashboard), `client` and log export, and the new files
of `api`, `cmd/burst` and `internal/store`. It read most new files of delivery, the scheduler, `internal/host/{versions,sandbox,network,builder}`
and the verifier. It did not read the checkpoint code, most of `imagefs` or the language bootstraps.

Tools found almost nothing. Of the 60 largest pairs that a search for repeated runs of six lines listed outside generated
code, nearly all are import or constant blocks. `deadcode` finds no function that neither the binary nor a test reaches. Every twin
below was found by reading, because each copy had other names.

## Mended, with behaviour unchanged

| Finding | Change |
| --- | --- |
| Nine callers wrapped `Router.Call` in the same closure to call one method; three were generic copies | `router.CallMethod`. `GroupCaller` moved to that package. |
| Gateways and stores each had a ring of twelve five-second slots | `clock.Window` |
| The status and the overview each decoded the decision metrics, with their own copies of the names | `invoker.CountDecisions` |
| Two APIs each added `WWW-Authenticate` to a 401 | `problem.Write` adds it. |
| Handlers learned whether a change has an ID by reading their own response header | They read the context that carries the ID. |
| Three cancellable sleeps in the client and the command line | `clock.Sleep` |
| One check was `isVersion2` in the catalog and `isAtVersion2` in the ledger | One name |
| The conversion of a version between `api` and `wire` was spread over four files | `versionformat.go` |
| Files with two jobs: status queries and their assembly; `burst status` and `burst drain`; the check at start and the scrub | Split |

## Outside specifications

| Subject | Compared with | Result |
| --- | --- | --- |
| `OTEL_` variables | OpenTelemetry's environment variable specification | **Mismatch, fixed.** An unknown enum value must give a warning and be ignored. A host exited on `OTEL_LOGS_EXPORTER=console` or `console,otlp`, on the protocol `http/json`, and on a malformed resource attribute. An environment that was set for another program would have stopped every upgraded host. `TestEnvironmentSelectsTheExport` had required the exit, and now requires the warning. |
| Function URL events and responses | The payload format 2.0 types of `aws-lambda-go`, and the reviewer's knowledge of AWS's page, of which only the opening could be read | No mismatch in fields, joining of repeated values, cookies or the inferred response. The gateway adds no `x-forwarded-port` and makes no trace ID. |
| S3 credentials | The AWS SDK's default chain, which the code calls | No mismatch. A profile's `region` and `endpoint_url` are not used for the bucket, as the manual's table says. Using them would redirect stores that work today. |

## A fault that the tests showed meanwhile

`TestDelayedRemovalSparesAStoreThatJoinedAgain` timed out once, and then in 4 of 13 runs. A store that is wiped takes the first
directory that a peer offers. The leader had applied the store's removal 20 ms before the others, so the store saw itself as
draining, did not ask to join, and stayed removed. The release has the same rule.

| Option | Result |
| --- | --- |
| Wait for every peer and take the newest directory | Not built: in the logs the leader was not among the listed stores, and both of those lagged. |
| An empty store asks to join unless it is listed as active | Chosen, and what the field's definition and the gateway's error message already said. 80 of 80 runs pass with the old test unchanged. `TestStoreThatStartsEmptyWhileDrainingJoinsAgain` fails without it. |

A store that is wiped or rebuilt in the middle of a drain now returns as an active one, and has to be drained again.

## Left as they are

| Finding | Why |
| --- | --- |
| The gateway's `memoryBudget`, the log queue and the store's `bytebudget` all give one function at most half | They differ in what happens at the limit: eviction, a drop, a rate. The shared part is one comparison. |
| The ledger rejects unknown fields in a command and in its kind, the catalog only in the command | Catalog commands embed requests from other nodes, whose unknown fields must not stop a store. A new field in a catalog operation therefore relies on the cluster version alone. |
| `probe.Sleep` is nearly `clock.Sleep` | It also returns false when the context ends with the timer, and every fault test's timing passes through it. |
| `test/upgrade` repeats about 25 lines of the end-to-end harness | It drives two binaries, and sharing needs a new exported package. |
| `exchange/grpc.go` exists only for nodes of cluster version 1 | Delete it with the support for that version. |
| `replicaSet.getJoinCost` has unnamed weights, and `policy/cell.go` has nearly 400 lines | That code was still being tuned. |
| `Status.Problems` and `Status.Findings` describe overlapping conditions | `Problems` is in the released API, and `burst drain` waits on it. |

## The manual

Links, anchors, test names, flags and metric names were checked by a script, and the limits in the pages on delivery, hosts
and scheduling against the packages' constants. These statements were wrong or contradicted another page:

- The guarantees ignored pauses under 150 ms, where the code and the page on hosts say 15 ms. They said that a restarted store always needs both peers.
- The architecture put each deploy's working set in every cell, and all traffic on gRPC.
- The changelog spread the upgrade over some twenty bullets, one of which needed an order of roles that the store's page called free.
- The release archive lacked the changelog.
