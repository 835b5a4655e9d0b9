# A new egress connection was reset

**Symptom.** `TestPatternReachesMoreAddressesThanItKeepsListeners` failed once with `connection reset by peer`, after 0.6 s. 700,000 more connections did not repeat that.

**Wrong guesses.** The eviction of a listener, a reused port, and the 5 s for an accept. The search did find another bug with the same symptom: a second connection to a pattern's address took the
next gate of the list, because `list[index], slices.Delete(list, ...)` reads the element after the call. The test makes no such connection.

**Cause.** On loopback, an ordinary handshake ends within `connect`. Here the gate sends the SYN from its own thread, so its CPU handles the last ACK while the client, already woken, sends on another.
Linux replaces the connection's request with a socket at that moment. A segment can then find neither, and the listener resets it. Exact entries, and so the last release, have the same race.

A C program with only the filter, the repeated SYN and three spinning threads shows it, on Linux 7.3 and 4 cores of a virtual machine. In one stopped case the server's socket was established and had
never seen the client's data. I did not trace the lookup in the kernel.

| Listener | Connections | Resets |
| --- | --- | --- |
| Ordinary | 102,773; 284,568 | 5; 16 |
| Fast Open without a cookie | 270,310; 278,783 | 0; 0 |

**Fix.** The gate adds a Fast Open option to the SYN, so the kernel creates the socket before it answers, and nothing is replaced. The gate drops a SYN's data, which a repeated SYN could otherwise deliver twice.
This needs `net.ipv4.tcp_fastopen` in the sandbox's namespace.

| Not chosen | Why |
| --- | --- |
| `TCP_DEFER_ACCEPT` | The data then replaces the request while the ACK is looked up, and a server could not speak first. |
| A filter that drops data at the listener | The kernel applies it to requests and accepted sockets too. |
| A simultaneous open | The host would enter the namespace for each connection. |

**A read-only `/proc/sys`** left the race in place, by reading; [100,000 connections on two cores](../leads-on-calls-that-did-not-reproduce.md) did not show it. The host now writes its sandboxes' settings through a detached procfs of its own,
which needs no privilege beyond that of a sandbox's `/proc`. `TestNamespaceGetsItsSettingsIfProcSysIsReadOnly` shows it.
