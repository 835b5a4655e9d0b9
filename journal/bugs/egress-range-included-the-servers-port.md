# A server could not reach an allowed address on its own port

Found by an independent tester (a model). `--port 8080 --allow-egress svc:8000-8100` deployed, and a connection to `svc:8080` failed with `ENETUNREACH`.

**Cause.** The host listens inside the sandbox for each allowed address, which a server on `0.0.0.0` prevents for its port. The deploy's check for that knew only exact entries.

**Fix.** It checks ranges too, as the manual says. `TestHTTPServers` fails without it. Binding the host's listener in spite of the server's, through `TCP_REPAIR`, was considered
and not tried: a server that binds after its first connection would still fail.

**Cost.** The next deploy or rebuilding update of such a function is refused, even if it never uses that port of the range. Another port, or two ranges around it, will do.
