# Exhausted and denied egress

## Problem

A client that leaked one connection in each invocation reached the limit of 256, and over 600 of 900 invocations saved
`ECONNREFUSED` from one sandbox. When one function had used up the host's ports, 8 of 8 invocations of another saved a timeout.
Neither was logged, nor was a connection outside the allowlist.

## The rule

Any errno would become the handler's saved error, and so would a wait. The sandbox therefore gets no answer. The host fails it
as it does after a lost page, and the invocation runs again. The rest makes that rare:

- The limit is 2,048, which one process with Lambda's 1,024 descriptors cannot reach.
- A sandbox that has used half of its free descriptors is not reused. A constant leak then never reaches `EMFILE`.
- Closed connections hold most ports, in `TIME_WAIT`. `tcp_tw_reuse` is a setting of the whole machine, and closing with a reset
  would discard data. The kernel does connect from such a port if it is bound explicitly, so the host tries 32 at random.
- The sandbox with the most connections is ended too, or the rerun would meet the same shortage.

The review found two more limits. The 65th UDP socket silently took the replies from the first; now only flows of closed sockets
are dropped. A gate's default receive buffer held a few hundred SYNs, and the rest waited a second.

## Logging denials

A denied `connect` failed in the kernel without a packet, so the host could not see it.

| Option | Verdict |
| --- | --- |
| A seccomp notification for `connect` | A signal during the notification cannot be told from one during the handshake, and they need opposite results. |
| Make every address local | A sandbox's own listener on a wildcard address would answer for any foreign one. |
| A default route to loopback (chosen) | The kernel cannot answer from a foreign address, so the host reads the SYN and sends the ICMP error. |

Names reach a name server in the namespace, which is opened with the first UDP socket. A UDP send must fail at once, and IPv6
turns such a route into a rejection, so for those the host reads the kernel's counters and has no address. Lines are collected when the
invocation ends. Pushing them would race with a handler that returns at once.
