# The egress relay turned a reset into a clean EOF

**Finder:** an independent tester (a model) of egress.

**Symptom:** a server reset its connection while the handler's upload filled the buffers. The handler read EOF in 40 of 40
runs, and a plain process in none. The same happened after a timeout, and to the server when the handler reset.

**Cause:** the kernel reports a socket's error once. The relay's blocked write consumed it, so the other direction's read
returned 0 bytes, which the relay passed on as a FIN.

**Fix:** `relaySocket` keeps the error of its write, and its read returns that in place of EOF. `EPIPE` is exempt, because it
follows a real FIN. A reset of both sockets at the failed write was not built: it would drop an early reply, such as a 413.

**Cost:** an uncontended mutex for each write, and one `TCP_INFO` read for each EOF.

**Test:** `TestResetDuringABlockedWriteFollowsTheReply`.
