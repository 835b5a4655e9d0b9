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
- **Copying the options to the outer socket once the server is silent** (the first fix). An independent tester (a model) of
  egress found three bugs in it:
  - The kernel enforced options that the handler had cleared or raised since, and ended healthy connections in a short outage
    (12 of 16 and 4 of 10). More frequent reads would only narrow that race.
  - Linux ignores `TCP_KEEPCNT` under a user timeout. The host did not, so it discarded Go's default keepalive (15 s, 15 s, 9) as
    too slow, and the user timeout with it.
  - It left out the user timeout while the server answered probes of a zero window, on the wrong guess that a plain process
    survives that. Those probes back off to 120 s, so a server that stalled and then died was detected after minutes.
- **Enforcing the options in the host** (chosen). Only options that the same poll has read can end a connection.

## Fix

A sandbox with egress connections has a timer of 1 s. If a server has been silent for 0.5 s, the host finds the sandbox's socket
by its inode and duplicates it with `pidfd_getfd` for five `getsockopt` calls. The sandbox's threads take no part, so they may be
frozen. The outer socket gets only the timing of the probes, with the largest count. The host resets both sockets if `TCP_INFO` shows

- pending bytes, of which the server has acknowledged none for the user timeout, or
- more unanswered keepalive probes than the options allow.

A keepalive that is slower than the default, such as Linux's 2 hours, does not replace it. A closed socket has no options, so
the bytes of an ended sandbox outlast an outage.

## Cost and limits

A connection costs a timer, and up to two `TCP_INFO` reads for each second that it lasts. The search of `/proc/PID/fd` runs each second
while a silent server has unacknowledged bytes or probes. It backs off exponentially for an idle connection, so an option that is
tightened without any later traffic may apply only at the first unanswered probe (15 s by default).
Otherwise detection takes up to about 2 s longer than in a plain process.
The error is `ECONNRESET`, unless the sandbox's own socket times out first. During initialization only the first process's
sockets are found, and a kernel without `tcp_diag` keeps the defaults.

**Tests:** `TestSocketOptionsDetectADeadServer`, `TestClearedOptionsDoNotEndAConnection`, `TestUserTimeoutReplacesTheKeepAliveCount`,
`TestUserTimeoutAppliesToAZeroWindow`, `TestServerMayPauseForLessThanTheUserTimeout`,
`TestUserTimeoutDoesNotDiscardTheBytesOfAnEndedSandbox`, `TestSocketOptionsDoNotWeakenTheDefaultKeepAlive`.
