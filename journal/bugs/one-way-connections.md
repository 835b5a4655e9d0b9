# A node that was cut off in one direction stopped the cluster

**Found by** independent testers (models) of the stores, of the known limits and of the history.

| Fault | Symptom | Cause |
| --- | --- | --- |
| Nobody can connect to one store | 0 of 36 new IDs accepted; 36 of 36 running invocations ran again | Two stores share one link, which either may dial, so Raft saw no fault and the store kept leading. |
| One store can connect to nobody | 14 of 36 accepted invocations had no result after 60 s | The same |
| Nobody can connect to one host | 31 of 48 had no result after 90 s, and the state was `healthy` | It renewed its lease over its own connections. |
| The link between a host and one core node | 5 or 6 reruns | The host asked only its active scheduler to relay, which was that node too. |

## Fix

- A link between two stores counts as failed, on both, unless each can open a connection to the other. The status names the pair.
- The catalog's leader probes each host, directly and through its schedulers. It revokes the lease of one that renews between two failed probes, and
  refuses its registration until a probe succeeds. The epoch still ends only when the last lease has run out.
- A host alternates between its two schedulers after a failed renewal.

The probe is a bare TCP connection, because the kernel of a starved or paused peer still accepts one. A TLS handshake would need the 10 s that such a peer is given.

An independent tester (a model) of this change stopped a whole cluster with a name server that was down, or took 0.5 s: every probe failed, and
no group had a leader. A probe now goes to the IP address of the last connection. And failed probes count only if they single out one store while all the others
are connected, or one host while another is reached, so a fault of all new connections leaves the existing ones in use.

The same tester showed two remainders. With all roles on three nodes, a cell's two schedulers can be the ends of the failed link, so relays are now chosen among the
other schedulers. And a scheduler that accepted no connection stayed active, which made the state `failing` and drains hang, so schedulers are probed too.

Not built: one link for each direction, which detects the fault in 140 ms but splits the order of frames that the recovery poll relies on; and
stores that report unreachable hosts, which finds a host only after it has stranded something.

**Tests.** `TestStoreWithConnectionsInOneDirectionLeadsNothing`, `TestHostThatAcceptsNoConnectionHoldsNoLease`,
`TestOnlyARenewalBetweenFailedProbesRevokesALease`, `TestHostWithoutAPathToTheCatalogOrOneRelayUsesTheOther`. The four cases were run again with
firewall rules, and the first with a wrong `--advertise` too: every invocation finished, and only the cut-off host's ran again.

**Cost.** Four connections a second from each store to each other one, and two to each host, up to 200 a second in all. By the constants, such a store is replaced after 1.5 s,
and such a host's invocations run again after about 7 s, plus 1 s for each 100 hosts. A cut of both directions is noticed sooner.
