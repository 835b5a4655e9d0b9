# The verifier and the benchmark missed violations, and reported false ones

An independent tester (a model) of the operator's tools caused real violations, or none, on unchanged nodes and compared the verdicts.

## Missed

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A store crashed after the last fault, and `burst verify` exited with 0. | Processes were checked only during a recovery. | They are also checked before each fault, which could restart one, and at the end. | `TestVerifyReportsACrashAfterTheLastFault` |
| The origin had sent 3.3x, and after a kill of each store in turn the verifier reported 0.5x. | Counts are saved each minute, and a new process did not ask the others for theirs. The verifier read only after deploys. | A store fetches the others' counts at its start. The verifier reads every 500 ms and before each fault, and keeps the highest. A count that it cannot read is a violation. | `TestReadCountSurvivesTheLossOfEachStoreInTurn`, `TestTrackerKeepsTheHighestCountAndReportsUnreadOnes` |
| Late decisions of one gateway were excused while another was paused. | The excuse compared roles. | It compares URLs. | `TestCheckNamesEachViolation` |
| `burst bench redeploy` missed 100 of 100 starts on a replaced version. | Only the first of its deploys was recorded. | Every acknowledgement and each sample's version are recorded. | `TestGetViolationNamesThePromise` |

The same tester had read three more gaps, which are closed too: a run passed when every deploy under load failed, a function without any
result had a p99 of zero, and a large event excused a decision of any length.

`--ignore-timing` exempted the rule that no other run reaches the witness after the saved one began. A stalled host can forward one write late, but not a
whole run, so that case now fails under every flag. Reruns without a host's fault stay exempt, because a starved host really loses its lease.

## False

| How it showed | Fix | Test |
| --- | --- | --- |
| With a retention of 10 s, about 600 results were "lost". | The status gives the retention, and the verifier refuses a longer run. Teaching the checker about expiry would have excused real losses near the limit. | `TestVerifyRefusesARunThatWouldBlameACorrectCluster`, `TestRunEndsWithoutAVerdictWhenResultsMayExpire` |
| With one host, a cluster "did not recover", since it can never lose a node. | Faults on such a layout are refused. | The first of those |
| A repeated `burst bench cold --dir` reached 3x, since it empties the caches itself. | It subtracts the count from just before that. Every other run keeps the whole count, with the reads of preseeding. | `TestRepeatedColdBenchmarkCountsItsOwnOriginReads` |

## Faults in one direction

A node with only its incoming or only its outgoing connections cut had stopped the cluster, and the verifier had no such fault. Two things were needed
beyond a gate for each direction:

- The kernel completes a handshake behind a closed gate, so the catalog's probe would have found the node reachable. A socket filter now drops the SYN packets.
- Such an outage ends with the fault, so a fault of 4 s breaks no rule. The fault now lasts until other nodes have finished invocations, for a minute at most.

With the catalog's probes removed, `host:isolate-incoming` failed with 17 of 88 invocations unfinished. With them, 16 such faults passed on separate roles, and 24 on
combined roles. `TestInvocationsFinishWhileAnyRoleIsCutOffInOneDirection` runs each on four stores.

## Reruns and cost

The tester's seven cases all pass. A run of all 76 kinds on six stores (66,191 IDs, 54 deploys, none skipped) and one of 21 kinds on four stores
broke no rule but that of 50 ms, for 76 and 9 IDs, on a 32-core machine with a load average of up to 250. No run had an idle machine.

Recordings of `burst bench` have format 4, and a store sends all its read counts once to each store that starts.
Still missing from the local schedule: an S3 origin, expiry and several cells.

## The wait for a paused gateway

Both commands took the time of an acceptance or a 429 from the gateway's header, so they missed the time that a request waits in the socket of a paused gateway. The client's clock would
also count the network and a starved generator, and sees no acceptance in a request that waits for its result.

The gateway now reports when it read the request, on its process's monotonic clock. The probe compares that with the least delayed request to the same process
(`probe/readclock.go`), which cancels the clocks' offset and the network's latency. That reference is timed from before its write, and each request from after its write, so a starved
generator can hide a wait but not invent one. The reference loosens by 500 ppm for drift. An immediate response without the header is timed at the client.

`TestDecisionIncludesTheWaitForAPausedGateway` and `TestProbeMeasuresTheWaitForAPausedGateway` were run without the fix, and failed. `TestMeasuredWaitIsNeverTooLong` checks for false violations.
Cost: one header on each submit's response. A queue in the network between the generator and a gateway now counts, as it already did for a 503.
