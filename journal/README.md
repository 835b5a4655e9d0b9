# Journal

Each file records one decision as it was made: the problem, the options with their numbers, what failed, and the choice.
Figures in it belong to their commit; the current ones are in [docs/performance.md](../docs/performance.md).
[`bugs/`](bugs) has the notes on single bugs. Many of those concern mechanisms that a decision below has replaced.

## Snapshots and sandboxes

| Decision | Status |
| --- | --- |
| [Three snapshot modes](snapshot-modes.md) | In use |
| [A draw is a barrier unless that call was identified](classified-draws.md) | In use |
| [A connection is reopened, checked by its pool, or a barrier](reopened-connections.md) | Partly replaced by [replaced-connections](replaced-connections.md) |
| [No copy reconnects to PostgreSQL in advance](replaced-connections.md) | In use |
| [Barriers in Python and Node.js](interpreter-barriers.md) | Partly replaced by [classified-draws](classified-draws.md) and [reopened-connections](reopened-connections.md) |
| [Barriers for the draws of Go, Java, .NET, Ruby and C](native-barriers.md) | In use |
| [Idle connections of Go's pools](idle-go-connections.md) | Partly replaced by [reopened-connections](reopened-connections.md) |
| [The first invocation of a copy](first-invocation.md) | In use |
| [Fault-around in a copy](fault-around.md) | In use |
| [Renewing random state in a copy](entropy-renewal.md) | Partly replaced by [interpreter-barriers](interpreter-barriers.md) and [native-barriers](native-barriers.md) |
| [Refusing random state that a copy cannot renew](refusing-random-state.md) | Replaced by [snapshot-modes](snapshot-modes.md) |
| [Checkpointing a quiet runtime](quiet-runtime.md) | In use |
| [The snapshot interrupted requests that initialization had not awaited](unawaited-initialization.md) | Partly replaced by [snapshot-modes](snapshot-modes.md) |
| [Elapsed time in a copy](elapsed-time.md) | In use |
| [A new process ID for each copy](process-id.md) | In use |
| [Going through the kernel's per-process state](kernel-state.md) | In use |
| [A copy's files have other device and inode numbers](file-ids-in-copies.md) | In use |
| [Making mapped snapshot memory behave as anonymous memory](snapshot-memory-semantics.md) | In use |
| [Restoring through a system call interpreter](restore-stub.md) | In use |
| [Restore speed](restore-speed.md) | In use |
| [Where a restore's milliseconds went](restore-round-trips.md) | In use |
| [Where a restore's CPU time goes](restore-cpu.md) | In use |
| [Tracing each copy](sandbox-supervisor.md) | In use |
| [Thousands of sandboxes on one machine](sandbox-density.md) | In use |
| [What one start costs on a small host](start-cost.md) | In use |
| [Making the host cheap again](cheap-host.md) | In use |
| [Wake-ups in a checkout](checkout-wake-ups.md) | In use |
| [Our own Python and Node.js bootstraps](language-bootstraps.md) | In use |
| [Giving the answers of AWS's runtime clients](runtime-client-parity.md) | In use |
| [Java's events and handlers](java-event-binding.md) | In use |
| [The number of CPUs that a function sees](cpu-count.md) | In use |
| [Showing a sandbox its memory limit](memory-size.md) | In use |
| [/tmp apart from the memory limit](tmp-apart-from-memory.md) | In use |
| [Keeping sandboxes within the concurrency cap](sandboxes-within-the-cap.md) | In use |
| [Ending the sandboxes of replaced and deleted versions](outdated-versions.md) | In use |
| [systemd and cgroup v2](systemd-and-cgroup-v2.md) | In use |
| [Installing a version once, and while it arrives](installing-once.md) | In use |
| [Starts and fills ahead of the handlers that wait](fault-queue.md) | In use |

## Network of a sandbox

| Decision | Status |
| --- | --- |
| [A private network without a namespace for each start](sandbox-network.md) | In use |
| [Resolving names for sandboxes](egress-name-resolution.md) | In use |
| [Exhausted and denied egress](egress-exhaustion.md) | In use |
| [Wildcards, networks and port ranges in the egress allowlist](egress-patterns.md) | In use |
| [The egress relay defeated TCP keepalive and TCP_USER_TIMEOUT](egress-keepalive.md) | In use |
| [The setup of a sandbox's network is lost time](network-setup-is-lost-time.md) | In use |

## Calls and reruns

| Decision | Status |
| --- | --- |
| [A journal of calls](call-journal.md) | In use |
| [Replay without causing timeouts](replay-without-causing-timeouts.md) | Partly replaced by [repeating the wait](repeating-the-wait.md) |
| [Control runs](control-runs.md) | Built and undone |
| [The limits of calls and reruns, tried again](limits-of-reruns.md) | Limits |
| [Queued calls and suspended callers](queued-calls.md) | In use |
| [One clock for a handler's timeout](one-clock.md) | In use |
| [One rule for provisional failures](one-rerun-rule.md) | In use |
| [The wait of a diverged run](wait-of-a-diverged-run.md) | In use |
| [Calls between functions](calls-between-functions.md) | Partly replaced by [call-journal](call-journal.md) and [queued-calls](queued-calls.md) |
| [Callers that deadlocked on slots and memory](caller-deadlocks.md) | Replaced by [queued-calls](queued-calls.md) |
| [Page stalls and the handler's timeout](page-stalls-and-timeouts.md) | Partly replaced by [one-clock](one-clock.md) |
| [A wait for a CPU counts against the handler's timeout](cpu-wait-counts-against-the-timeout.md) | Partly replaced by [one-clock](one-clock.md) |
| [Retrying asynchronous invocations](async-retries.md) | Partly replaced by [call-journal](call-journal.md) and [durable-queue](durable-queue.md) |
| [Queues that wait without polling](waiting-without-polling.md) | In use |
| [A durable queue for events and waiting requests](durable-queue.md) | Partly replaced by [one-queue-for-events](one-queue-for-events.md) and [cancellation-as-state](cancellation-as-state.md) |
| [One queue for every Event](one-queue-for-events.md) | In use |
| [A cancellation is part of its function's state](cancellation-as-state.md) | In use |
| [Repeating the wait](repeating-the-wait.md) | In use |

## Admission and placement

| Decision | Status |
| --- | --- |
| [Capacity as credits](credits.md) | In use |
| [Spill in a cold surge](spill-in-a-cold-surge.md) | In use |
| [An exact concurrency cap across shards](concurrency-cap.md) | In use |
| [Overload of the hosts' CPUs](cpu-overload.md) | In use |
| [Refusing when hosts are out of CPU](start-queue-bound.md) | Replaced by [credits](credits.md) |
| [Keeping every decision within 50 ms](decision-deadline.md) | In use |
| [The gateway's stream, and pushing back](gateway-admission.md) | Partly replaced by [gateway-window](gateway-window.md) |
| [A window on undecided requests](gateway-window.md) | In use |
| [A gateway that is far later than its peers](slow-gateways.md) | In use |
| [Admission by bytes](event-byte-admission.md) | Partly replaced by [store-admission](store-admission.md) |
| [One budget for a store](store-admission.md) | In use |
| [Refusing work before a disk fills](result-space.md) | In use |
| [Reserving slots ahead of arrivals](reserving-ahead.md) | Replaced by [credits](credits.md) |
| [Placement policy](placement-policy.md) | Partly replaced by [replica-sets](replica-sets.md) |
| [Placement by measured costs](measured-placement.md) | In use |
| [Replica sets and placement by expected stall](replica-sets.md) | Partly replaced by [measured-placement](measured-placement.md) |
| [Leases and epochs](leases-and-epochs.md) | In use |
| [Slots and fencing on a host](host-fencing.md) | In use |
| [Evidence that a host is dead](exit-reports.md) | In use |
| [Hosts that cannot run invocations, and two processes with one name](faulty-hosts.md) | In use |
| [Hosts that come and go](hosts-that-come-and-go.md) | In use |
| [Placement in the sale](placement-in-the-sale.md) | In use |
| [First tries on machines that pause](slow-machines.md) | In use |

## Delivery

| Decision | Status |
| --- | --- |
| [Chunk storage and compression](chunk-storage.md) | In use |
| [Moving chunks between nodes](chunk-exchange.md) | In use |
| [Chunk owners, and the fleet's copy](chunk-owners.md) | In use |
| [Striped trees](striped-trees.md) | Partly replaced by [chunk-owners](chunk-owners.md) |
| [Broadcasting a short list through owners](balanced-broadcast.md) | In use |
| [Manifests and working sets](manifest-and-working-sets.md) | In use |
| [Intents for working sets and backups](intents.md) | In use |
| [The cost of a page fault](fault-path.md) | In use |
| [A FUSE server that SIGKILL can always end](fuse-sigkill.md) | In use |
| [Making a version resident on a host](residency.md) | In use |
| [A version's first invocation on a host](first-second.md) | In use |
| [Opening a version that no host has](cold-opening.md) | In use |
| [Fills yield](fills-yield.md) | Partly replaced by [awaited-versions](awaited-versions.md) |
| [Versions that handlers wait for](awaited-versions.md) | In use |
| [Searches from empty caches](cold-searches.md) | In use; the priority for starts was reverted |
| [Slow fills take turns](fills-in-turns.md) | Reverted |
| [Extracting data files, and installing ahead](extracted-data-files.md) | In use |
| [Storing versions ahead, and releasing them](storing-ahead.md) | In use |
| [Hosts write their chunks back themselves](paced-write-back.md) | In use |
| [The CPU time of storing a version](cost-of-storing.md) | In use |
| [The origin's read budget, and when to hedge](origin-read-budget.md) | In use |
| [Repeated cold bursts](repeated-cold-bursts.md) | In use |
| ["Fully replicated" without the chunks](origin-audit.md) | In use |
| [Repair of the origin from the hosts' caches](repair-from-host-caches.md) | In use |
| [Two clusters on one prefix, and a changed `--origin`](bucket-owners.md) | In use |
| [Deploy throughput, lone cold starts and idle hosts](deploy-throughput.md) | In use |
| [Slow owners](slow-owners.md) | In use |
| [A bound on peers, and searches after a restart](bounded-peers.md) | In use |

## Stores

| Decision | Status |
| --- | --- |
| [The ledger and its coordinator](ledger-coordinator.md) | In use |
| [Room for moved replicas](room-for-moved-replicas.md) | In use |
| [Three limits of the stores](limits-without-a-fix.md) | Limits |
| [A change without an ID that a proxy delays or repeats](changes-without-an-id.md) | Open |
| [One loop for each store, on batched streams](store-loop.md) | In use |
| [The commit path](store-commit-path.md) | Partly replaced by [store-loop](store-loop.md) and [store-rounds](store-rounds.md) |
| [Making a commit cheap](store-rounds.md) | In use |
| [Keeping commits on time](slow-stores.md) | In use |
| [A store's messages to every host](store-fan-out.md) | In use |
| [Replacing a leader within 300 ms](store-failover.md) | In use |
| [A failed link between two stores](store-detours.md) | In use |
| [A store that returns with an empty or rolled-back disk](store-recovery.md) | Partly replaced by [store-evidence](store-evidence.md) and [lost-groups](lost-groups.md) |
| [What a store may conclude from its own disk](store-evidence.md) | In use |
| [One way to copy a state, and other mechanisms that went](store-state-transfer.md) | In use |
| [Finding damage to a store's files](store-damage.md) | In use |
| [Restarting a store that holds a day of results](restart-with-many-results.md) | In use |
| [Groups that started again from nothing](lost-groups.md) | In use |
| [Shards compare their functions with the catalog's](function-table-sync.md) | In use |
| [A restart while another store is down](demotion.md) | In use |
| [Zones](zones.md) | In use |
| [Work without the catalog](work-without-the-catalog.md) | In use |
| [Results by reference, and slow clients](result-transfer.md) | In use |
| [Large events and results outside the Raft log](payloads-outside-the-log.md) | In use |
| [Clusters without an identity](cluster-identity.md) | In use |
| [The cluster version](cluster-version.md) | Withdrawn; see [rolling-upgrades](rolling-upgrades.md) |
| [One protocol version, checked in the handshake](protocol-version.md) | Partly replaced by [rolling-upgrades](rolling-upgrades.md) |
| [Rolling upgrades](rolling-upgrades.md) | In use |
| [The formats of cluster version 6](formats-of-cluster-version-6.md) | In use |
| [Transport between nodes](node-transport.md) | In use |
| [A backup was no consistent cut](backup-as-one-instant.md) | In use |
| [What a restore brings back](restore-access.md) | In use |

## Interfaces

| Decision | Status |
| --- | --- |
| [Lambda's Invoke API](lambda-invoke-api.md) | In use |
| [Lambda's management API](lambda-management-api.md) | In use |
| [One command for each management request](management-edits.md) | In use |
| [Function URLs](function-urls.md) | In use |
| [An HTTP/2 server of our own](gateway-http2.md) | In use |
| [One connection without a token killed a node](http-limits.md) | In use |
| [Ordinary HTTP servers as functions](http-servers.md) | In use |
| [A server's close of a connection stands for its poll](server-connection-close.md) | In use |
| [Runtimes in the cluster, and images](runtimes-in-the-cluster.md) | In use |
| [What goes into a function's root file system](bundle-contents.md) | Partly replaced by [runtimes-in-the-cluster](runtimes-in-the-cluster.md) |
| [Staged versions, a canary and aliases](staged-releases.md) | In use |
| [Changing settings without the package](updates.md) | In use |
| [Ordering administrative changes](change-ids.md) | In use |
| [Scoped tokens](scoped-tokens.md) | In use |
| [Finding failures](finding-failures.md) | In use |
| [Following logs, and what the dashboard says about one function](following-logs-and-function-detail.md) | In use |
| [The dashboard](dashboard.md) | In use |

## Methods

| Decision | Status |
| --- | --- |
| [How the benchmark measures](benchmark-method.md) | In use |
| [A benchmark that real functions resemble](object-heap-benchmark.md) | In use |
| [The verifier, and evidence that it can fail](verifier.md) | In use |
| [Which faults the stores' simulation has](simulated-faults.md) | In use |
| [Finding rare test failures before CI does](finding-rare-failures.md) | In use |
| [The end-to-end tests on two cores, and their time](end-to-end-time.md) | In use |
| [No imports between roles, and one meaning for each term](packages-and-terms.md) | In use |

## Measurements and reviews

- [What an order costs](checkout-roofline.md)
- [The burst profile on one machine](burst-on-one-machine.md)
- [Restores per second for a whole cluster on one machine](sustained-one-machine.md)
- [The redesign on separate machines](surges-on-separate-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [From 100 to 2,000 hosts on separate machines](scale.md)
- [The first sale on 2,000 hosts](onsale.md)
- [Figures of earlier releases](earlier-figures.md)
- [The sale, a zone's loss and 100,000 calls a second on separate machines](sale-with-searches.md)
- [The sale after scaling out: its collapse, and where the time goes now](sale-after-scaling-out.md)
- [Another function beside backlogs](backlogs-beside-other-functions.md)
- [Why recovery from dropped results takes longer each time](recovery-from-dropped-results.md)
- [Leads on calls that did not reproduce](leads-on-calls-that-did-not-reproduce.md)
- [Delivery against BitTorrent, and the shaper against tbf](delivery-against-bittorrent.md)
- [What freezing, process IDs and residency cost, against the previous release](release-comparison.md)
- [Independent check](independent-check.md)
- [Checks of the fixes since 21284de](checks-of-the-fixes.md)
- [Checks of the fixes since ebdd70f1, and the open leads](checks-of-the-fixes-since-ebdd70f1.md)
- [Every promise, as held, broken or not checked](promises-checked.md)
- [The earlier testers' scripts, run again](earlier-testers-scripts.md)
- [Checks of the manual and of changed tests](check-of-the-manual.md)
- [Tests that were weakened or missing](lost-checks.md)
- [Structure review: commands, client and local clusters](structure-review-commands.md)
- [Structure review of delivery, the catalog and backup](structure-review-delivery.md)
- [Structure review: the changes since 5f5ce0b](structure-review-features.md)
- [Structure review of the host and the bundle](structure-review-host.md)
- [Review of the store, the scheduler and membership](structure-review-store.md)
