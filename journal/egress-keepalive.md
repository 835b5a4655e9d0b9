# The egress relay defeated TCP keepalive and TCP_USER_TIMEOUT

**Finder:** an independent tester (a model) of the clients.

**Symptom:** a handler set `TCP_USER_TIMEOUT` or the keepalive options, as libpq does, and its database was cut off. A plain
process used the standby within 8 s. In a sandbox, 10 of 10 invocations saved `Sandbox.Timeout` after 30 s.

**Cause:** the peer of the sandbox's socket is the host's inner socket, which acknowledges every byte and probe. The outer
socket had Go's defaults: no user timeout, and a keepalive that takes 150 s.

## Options

- **A seccomp notification for `setsockopt`** (not built). Go sets four of these options on every connection. Each would wait
  for the host, and a signal can interrupt a call that waits.
- **Keeping a duplicate of each socket** (not built). The sandbox's `close` would send no FIN.
- **A fixed short timeout on the outer socket** (not built). It ends connections to slow servers for functions that set no option.
- **Copying the options once the server is silent** (chosen). They have no effect before that.

## Fix

A sandbox with egress connections has a timer of 1 s. If a server has been silent for 0.5 s, the host finds the sandbox's socket
by its inode, duplicates it with `pidfd_getfd` for five `getsockopt` calls, and configures the outer socket. The kernel then
ends that connection, and the relay resets the inner one. The sandbox's threads take no part, so they may be frozen.

A plain copy would add failures, so there are four exceptions:

- A keepalive that is slower than the default, such as Linux's 2 hours, does not replace it.
- The user timeout is off while the server answers probes of a zero window.
- It is off for an idle connection with the default keepalive, where one lost probe would end it.
- The defaults return before the outer socket is closed, so the bytes of an ended sandbox outlast an outage.

## Cost and limits

A connection costs a timer, and two `TCP_INFO` reads for each second that it lasts. The search of `/proc/PID/fd` backs off
exponentially for an idle connection, so an option that is set without any later traffic may apply late. Otherwise
detection takes up to about 2 s longer than in a plain process, plus the pending retransmission interval. The error is `ECONNRESET`, not
`ETIMEDOUT`. During initialization only the first process's sockets are found, and a kernel without `tcp_diag` keeps the defaults.

**Tests:** `TestSocketOptionsDetectADeadServer`, `TestUserTimeoutKeepsTheConnectionToASlowServer`,
`TestUserTimeoutDoesNotDiscardTheBytesOfAnEndedSandbox`, `TestSocketOptionsDoNotWeakenTheDefaultKeepAlive`.
