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
| 18cb0f2 | The core, with histories of 238 faults and 40,396 uses of IDs on 3, 4 and 6 stores: no lost or changed result | 6 |
| 18cb0f2 | Clients and runtimes; the operator's tools | 6; 4 |
| e497dbc | The fixes of calls, with an upgrade from 18cb0f2; of seeds and sandboxes | 3; 4, six of the seven in those fixes |
| e497dbc | The fixes of stores, S3 and the client, with upgrades from 18cb0f2 | 0 |

No tester has seen the commits after e497dbc. Collection ran only with a shorter grace or with aged listings, and the daily scrub of disks not at all.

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

The same comparison of 18cb0f2 with 7629d4b decides nothing: the processors waited 199 to 570 s in every run, and both commits missed promises.

| | 18cb0f2 | 7629d4b |
| --- | --- | --- |
| Wait for processors, s | 199, 531, 363 | 570, 454, 323 |
| `burst`: p99 start, ms | 63, 103, 104 | 263, 105, 201 |
| `burst`: CPU in nodes for each start, ms | 37.6, 46.9, 42.8 | 46.4, 46.8, 45.0 |
| `cold`: p99 start, ms | 87, 289, 111 | 1,069, 201, 129 |
| `cold`: CPU in nodes for each start, ms | 49.1, 56.3, 50.2 | 62.6, 56.0, 45.2 |

## Leads that nobody has followed

- A store with bad sectors was `healthy`, yet lacked chunks after a power cut, on a build with shorter timers. Repaired chunks may be appended behind an unreadable header.
- A restore onto a live cluster's S3 prefix has no owner until it starts, so the source may collect its chunks. `burst restore` has no deadline.
- The rerun of an error after the deadline has no bound on attempts, and twice ended in `Platform.AttemptsExhausted` under load. A short client timeout during a wait for space may do the same.
- A store that was paused while another raised its retention may keep the lower value, which matters if that one then goes down and the third restarts.
- A host that is excluded after two failures may strand an invocation that no other host has memory for.
- With cgroup v1, a machine-wide OOM kill may be blamed on a sandbox whose page cache had reached its limit. With v2, the headroom ignores `memory.high`.
- A stranger may fill one function's share of signed Lambda requests. Unread deploy bodies may fill a shared HTTP/2 window while the catalog is down.
- `TestCallerTimesOutOnlyWhileItsCalleeRuns` probably failed once under load. a29feac removes a likely cause, which was not reproduced.
- A function error runs again if its host paused for 250 ms, so a test that expects the first attempt can fail on a starved machine.
- `burst bench merge` gives every outside crash the rerun goal of a silent one, 3 s in place of 300 ms.

## A set-up that failed by chance

`TestReplicaWithACommitThatItsGroupLacksIsKept` assumed that two restarts of one store raise every group's term above the absent store's. Once they did not, that store deposed the leader, and
the forked group stopped with all its copies kept. The test now restarts until the terms have passed. Its assertions are unchanged.
