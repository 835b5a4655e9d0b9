# A drain said "can be stopped" for an absent gateway with an open request

**Found by** an independent tester (a model) of the clients.

**Symptom.** A draining gateway was cut off or paused for 12 s, and the drain returned while an earlier request was open.

**Cause.** `waitDrained` read only `Status.Nodes`, which a gateway leaves when its lease ends.

**Fix.** The command waits for a gateway whose last answer reported work, until it returns or is forgotten. One that has never answered the command cannot
be told from a dead one, whose drain must end. Then the command says that its open requests are unknown.

**Cost.** The drain of a gateway that dies with a request open waits for its restart, `burst forget` or `--timeout`.

**Test.** `TestDrainWaitsForAGatewayThatGoesDownWithARequest`.

## A gateway that exits during its drain

Another independent tester (a model) sent SIGTERM during the drain. The gateway answered its request and exited between two polls, so its last answer had reported work, and the command waited until `--timeout`.

A gateway that has reported requests now runs for 3 s after the last one, so that the command gets another answer (`TestStoppingGatewayReportsThatItsRequestsHaveEnded`). A command that misses it waits as before.
Taking a refused connection for the end of the process was rejected, because a firewall causes that too.

## A repeated command

The same tester paused a gateway until the command timed out. The repeat exited with 0, because only the first command knew of the request.

The status now reports work for a gateway that lost its lease while draining, if its port still accepts connections (`TestStatusReportsWorkOfAnAbsentGatewayWhosePortIsOpen`).
While such a gateway's machine is unreachable and it is not forgotten, the probe adds 250 ms to each status.

A third tester (a model) found that the first version waited until the timeout for an idle gateway that hung, even after its SIGKILL (7 of 7 runs), and for a stopped one whose address another node had taken (2 of 2).
An open port now counts only in the current status, without an answer of the gateway, and if no live node has that address. The two tests have these cases.
The drain of a gateway that hangs just before the command still waits until that process ends or is forgotten, because it may hold requests.

The repeat still exited with 0 if the port was unreachable, even for a second: 5 of 5 runs. Waiting for every gateway that went down while draining would block
the repeat for one that was drained, stopped and powered off.

## The catalog stores it

Three patches had guessed one fact, so cluster version 7 records it: the drain of a live gateway is open until that gateway reports the end of its earlier requests, which it also does just before it exits.
The command's memory of earlier answers, the probe of the port and the wait of 3 s are deleted. Each drain has an ID, so a late report cannot close the one that follows an undo.
Until an upgrade is finalized no drain is recorded, and one of a gateway that goes down returns with "its open requests are unknown".

`TestRepeatedDrainWaitsForAnUnreachableGateway` now runs on a real cluster.
