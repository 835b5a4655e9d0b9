# Checks of the fixes since 21284de

Independent testers (models) ran unchanged binaries as separate processes. Each fault that they found has a file of its own here, or a line in the README's known issues.

| Code | Part | Finds |
| --- | --- | --- |
| 4918399 | The core, with a recorded history of 305 faults and 396,384 IDs: no lost result, no second completion | 9 |
| 4918399 | Clients and connectors | 8 |
| 4918399 | The operator's tools | 9, one of them also found by the first |
| The fixes | Stores; calls; chunks and backups; gateways; sandboxes and runtimes | 5; 8; 4; 4; 8 |
| e7ed3a1 | Later fixes, with a history of 151 faults and 16,533 IDs: no lost or changed result. Five runs of a 3 s handler timed out at a load average of 400, and were not repeated. | 2 |
| 33a3d5f | Later fixes | 4 |

No tester has seen the fixes of the last row. The fixes of redirects, oversized settings, stalled uploads, clients' retries, reused IDs, stalled disks and the origin's bound
were rerun with their first cases, but mostly only read by a second tester. Collection ran only on builds with a shorter grace.

## What the fixes cost together

Three alternating runs on a 32-core virtual machine (AMD EPYC), with `--hosts 12 --starts 2400 --host-cores 2 --control-cores 6`. In the last run of 33a3d5f, its
processors waited 203 s for the physical ones, against 1 to 17 s in the others, and two decisions took over 50 ms.

| | 21284de | 33a3d5f |
| --- | --- | --- |
| `burst`: p99 start, ms | 37, 10, 15 | 15, 8, 30 |
| `burst`: CPU in nodes for each start, ms | 35.6, 31.8, 29.8 | 27.0, 28.5, 37.4 |
| `cold`: p99 start, ms | 60, 48, 38 | 38, 37, 101 |
| `cold`: CPU in nodes for each start, ms | 30.8, 30.3, 29.9 | 27.7, 28.2, 39.2 |

No cost shows above the noise. The comparison includes the changes of a4a0ace. Reads of finished results, which now need a quorum, deploys and backups were not timed.

## Leads that nobody has followed

- Marks of failed calls share the 1,000 entries of a retry's record with the IDs of successful ones.
- Reruns at the limit of a caller's stall use up attempts, and an abandoned call's stall is not added to a later call's.
- A failed replay that 21284de made of a URL's request has no `url:` prefix, so a 5xx in its own replay may count as a success.
- A restore onto a full disk waits instead of failing. Six failures of leaders end a backup. A manifest that S3 always refuses is retried without end.
- With four or more stores, one that lacks space keeps its replicas. Behind a detour, a silent link with large events is noticed only after 64 s.
- All sandboxes share root's limit of inotify instances.
- A stranger may fill one function's share of signed Lambda requests.
- A function error runs again if its host paused for 250 ms, so a test that expects the first attempt can fail on a starved machine.

## A set-up that failed by chance

`TestReplicaWithACommitThatItsGroupLacksIsKept` assumed that two restarts of one store raise every group's term above the absent store's. Once they did not, that store deposed the leader, and
the forked group stopped with all its copies kept. The test now restarts until the terms have passed. Its assertions are unchanged.
