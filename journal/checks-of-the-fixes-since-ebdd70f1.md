# Checks of the fixes since ebdd70f1

Independent testers (models) found 110 bugs in ebdd70f1, and showed them with 119 scripts that run unchanged binaries as separate processes. Each bug has a file in [`bugs/`](bugs), and each open one a row in the [known issues](../docs/known-issues.md).

## The first testers' scripts

At ef24a3eb, 117 of the 119 passed, in one run on busy cores. At fdf6ed87, three had, two of them by chance.
The two that still fail expect success where the fix is a refusal that names the remedy: a handler's rename in one apply,
and a registry that redirects to a private address. Copies that require the refusal and follow its remedy pass, and a tester who had not written them accepted both.

The scripts of limits should run on eight idle cores, and have not: on busy ones, some miss their bugs. At 40224a7c, 118 controls passed.
One could not test, because it also requests a join token before the signer is renewed, which is now refused. A copy without that request passes; only the fix's author has checked it.
A script that passes does not show that its cause is gone. Four of the 110 have a variant that is still open: a retry after an unread answer, a timeout that a replay causes, a response to an unread upload, and `ExecutedVersion`.

## New testers

| Code | Part | Finds | Regressions among them |
| --- | --- | --- | --- |
| c1bb39dc | The core, with 156 faults, 62,764 requests and 15,946 IDs: no lost result | 4 | |
| c1bb39dc | Clients; the operator's tools | 10; 9 | |
| The fixes | Stores, cancellation and delivery, with 95 faults and 8,747 IDs, also through an upgrade and a rollback | 2 | 2 |
| The fixes | Calls, with 47 faults and 1,270 orders | 5 | 3 |
| The fixes | Management, with 42 faults and about 4,000 calls against a model; zip files | 6 | 3 |
| The fixes | The queue, with 8,730 events; hosts | 3 | 3 |
| The fixes | Snapshots, with over 40 further libraries | 2 | 2 |
| The fixes | HTTP servers | 2 | 2 |

Four more were found while fixing, and one regression by CI beside load. Of these 48, five are open in whole or in part.

Three quarters of the finds in the fixes were regressions, although every fix had passed its test, its script and its control. Three came from a rule that was right for a finalized cluster or a new snapshot, and wrong for what the release had stored or still ran.
**The second fixes have had no tester.** Those of `internal/host/calls/journal/probe.go` need one most: time still decides there, and [each reading has found a defect](replay-without-causing-timeouts.md).

## Leads that nobody has followed

| Part | Lead | Evidence |
| --- | --- | --- |
| Stores | Eleven injections of `store:drop-results-and-wipe` all recovered, but took from 20 s to 130 s, as the results grew to 68,000 and the load average to 230. The run was stopped before its check. | One run |
| | Three of six stores that lose their disks together lose chunks that no host has stored yet. | Seen on starved cores |
| | A store panicked on a full disk, apparently while it was stopped. | Seen once |
| | A cancellation that is repeated across `burst finalize` may take later work, and an SDK's retry across it may get 400. | Read |
| | After `burst accept-loss`, a shard's permit accounts and fence are not compared with the catalog's. | Read |
| | A restored store's damaged database may be deleted although the others cannot prove it redundant. | Read |
| Queue | Beside 1,000 backlogs with a cap of 2, another function had 1,045 of 1,500 first tries. The known issue on kept slots is the inferred cause. | One of two runs |
| | One inversion of a serial queue's order while nodes of the release remained. Watermarks come from unconfirmed leaders. | Seen once; read |
| | An invocation whose large event is lost holds its permit. Recursive Events escape the pace. `--failed --since` reads all failures. | Read |
| Calls | An abort signal of 300 ms fired in a cold rerun before its request was sent, and the run diverged. TLS and a drain with uncommitted results were not tried. | Seen on busy cores, also in the release |
| Hosts | With a host's sandboxes stopped by SIGSTOP, four invocations waited 50 to 101 s under a healthy status. | One run |
| | The limit on process IDs has not run on cgroup v2. More simultaneous `clone` calls than its reserve can fail one. Recursion under saturation can prolong a drain. | Read |
| Snapshots | Copies share the `authkey` of `multiprocessing`. | Seen |
| | With `--port`, a layer's `.pth` files and `nodejs/nodeN` are ignored. A direct `_ssl.RAND_bytes` is missed in a Python with stripped, static OpenSSL. No wheel was tried. | Read |
| Images | Whiteouts below a link that their layer restates are ignored. | Read |
| URLs | While stores of the release remain, an alias's URL answered 4 of 2,356 requests with outdated CORS settings. A new gateway with an old host answers a text of 3.9 MB with 502. | Seen |
| | The gateway overwrites `x-forwarded-prefix`. An absolute or relative `Location` can leave `/fn/NAME`. Work after a response is cut off, or logged under the next invocation. | Read |
| Java | `java.time` and `Optional` were not compared with AWS's client. | |

Not timed: a start with a large writable file in `/tmp`, Java's first invocation, a warm `--port` server, and [the write-back](paced-write-back.md) after its second fix. [The checkout](one-queue-for-events.md#cost) was.
