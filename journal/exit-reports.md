# Evidence that a host is dead

## Problem

The catalog ended a host's epoch when its watch stream broke and its port refused a connection. A firewall's REJECT
rule causes both. In a network namespace, an nftables rule that answered the host's ports with TCP resets ended the
epoch of a live host as `process_gone`, so its invocations would have run again beside their sandboxes. Waiting for the
lease is always safe, but takes 2.6 s, and a rerun after a crash should begin within 300 ms.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Tell an ICMP error from a TCP reset | A firewall can send either. |
| Treat a FIN on an idle connection as the kernel's statement | A proxy sends one too, and nothing authenticates it. |
| Leave a last message in a corked socket, for the kernel to flush at exit | Linux flushes a corked socket after 200 ms anyway. |
| Wait for the successor's registration | It already ends the epoch, but systemd restarts after 1 s, and a killed host may have no successor. |
| A supervisor as the host's parent | The process ID that operators kill would be the supervisor's. |
| A child that waits for a pipe from the host to close, then calls the catalog over mutual TLS | Chosen. |

The report names a random instance ID that the host registered with, so a late report cannot end a successor's epoch.
It needs no new log command: the leader looks the ID up and proposes the usual end of an epoch.

systemd kills the child together with the host, because the unit needs `KillMode=mixed`. The unit therefore runs the same
command as `ExecStopPost`, with `$INVOCATION_ID` as the instance ID. That path is tested by running the command by hand after a kill, not
under systemd, and its delay includes the teardown of the service's cgroup. Where nothing survives, as in a killed
container, the lease is the only evidence.

Gateways, schedulers and Raft elections still act on a refused connection. A wrong guess there costs a registration or
an election and runs nothing twice, so they need no extra process.

## Measurements

One 32-core virtual machine at a load average of 80 from other work. Time from SIGKILL of an idle host to the end of its epoch,
15 kills each, the variants taken in turn.

| Evidence | Least | Median | Most |
| --- | --- | --- | --- |
| Refused connection | 10 ms | 15 ms | 25 ms |
| Exit report | 19 ms | 29 ms | 41 ms |
| Exit report at `--nice -15` | 17 ms | 24 ms | 42 ms |

The reporter opens its connections only after the exit, so it costs the stores nothing while the host lives. It takes
3.7 MB of private memory and 18 ms of CPU to start. In three runs of `burst bench burst` with 4 hosts and 200 starts, at a load
average of 66 to 82 and before the change of priority, the longest rerun delay was 182, 282 and 290 ms.

With the same nftables rule, the host now reconnected from new ports and kept its epoch. With ICMP errors in place of
resets, its established connections only went silent and the lease expired, before the change as after it.
