# Closed connections kept their egress slots

Found by an independent tester (a model) of functions. Against a server that does not close its end, every invocation after the
256th saved `ConnectionRefusedError`.

**Cause.** A slot was freed at the server's end of stream. The host cannot free it at the sandbox's, because `close` and `shutdown`
send the same FIN, and a half-closed client still waits for its reply.

**Fix.** When the slots are full, the host asks `sock_diag` whether each connection's client socket still has a descriptor, and
orphans those without one. Keep-alive probes were rejected: they take a second, and 256 invocations take less.

**Test.** `TestClosedConnectionsFreeTheirSlotsAndHalfClosedOnesStay`. The tester's case passes 300 of 300. **Cost.** Up to 512
lookups for a connect at the limit. A kernel without `tcp_diag` behaves as before.
