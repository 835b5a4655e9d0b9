# Egress lost bytes when its sandbox ended

Found by an independent tester (a model) of functions. A handler sent 1 MB to a slow server, closed the socket and succeeded. With
`--no-reuse`, or a deploy just afterwards, the server got about 340 kB and a reset.

**Cause.** One second after a sandbox ended, the host reset both halves of each connection, which also discarded its own send queue.
Reading the code showed three more losses. A connection still in the accept queue was reset with its listener, the namespace lost
its addresses at once, and a host that got SIGTERM ended its lease, which egress needs, before its sandboxes.

**Fix.** When the sandbox ends, the host enlarges the outer socket's send buffer, moves the remaining bytes there and closes it
normally. The kernel then delivers them as it does for a process that has exited. Listeners and the namespace are released after
that, and a stopping host keeps its lease for up to 5 s more. A drain in the host, bounded by progress, was considered and not
built: it needs a limit and an eviction rule of its own, and ends with the host's process.

**Tests.** `TestBytesThatAnEndedSandboxHadSentReachAServerThatReadsLater` and
`TestConnectionThatTheHostHasNotAcceptedYetIsForwarded` fail without it. The tester's case now delivers every byte. In a manual run,
with SIGTERM to the host and a server that reads 6 s later, 3.9 of 7.5 MB arrived before, and all after; that order of the shutdown
has no automatic test.

**Cost.** A stalled server holds kernel memory until the kernel gives the orphaned socket up. A killed host still loses the bytes
that were inside the namespace.
