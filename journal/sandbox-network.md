# A private network without a namespace for each start

## Problem

A sandbox may reach only the Runtime API and its allowlist, and real programs expect a loopback of their own. A
network namespace gives both, but a machine creates only about 2,000 a second, which is the whole rate of the
`burst` profile. A pool does not help a burst whose sandboxes all stay running, unless idle hosts hold one
namespace for every slot.

## Options

| Option | Why not |
| --- | --- |
| A namespace for each sandbox, created ahead | Idle hosts would hold thousands, and refilling has the same rate limit. |
| One shared namespace, with `bind` and `listen` denied | Breaks programs that serve on loopback, and abstract Unix sockets would be shared. |
| Intercept `connect` and check its address | The address is in memory that another thread can change after the check. |
| A veth pair and packet filter rules | More setup for each sandbox, rules to keep in step with DNS, and state left on the machine after a crash. |
| Intercept `socket`, and create the namespace at the first call | Chosen. |

Only the last was built. A socket belongs to the namespace in which it was created, whoever holds it. Sandboxes
run in one shared, empty namespace; seccomp hands their `socket` calls to the host, which has only integer
arguments to check. The Runtime API connection of a restored copy is a socket pair, so a copy that makes no
connection never has a namespace.

| First `socket` call and release, host side | Time |
| --- | --- |
| No call | nothing |
| Reused namespace | 64 µs |
| New namespace | 1,269 µs |

`go test ./internal/host/network -run xxx -bench . -benchtime 300x`, one run on a shared 32-core AMD EPYC virtual
machine. A burst of functions that all make connections still pays for new namespaces on hosts that have none to reuse.

## Egress

The namespace has no route out. The host listens inside it on each allowed address and forwards, so there is no rule
to get wrong. Names get fixed loopback addresses in `/etc/hosts`, which stay valid in a snapshot, and the host resolves
the real name for each connection. The cost is a copy through the host.

## The outcome of connect

The listener first completed every handshake itself, so `connect` succeeded for a dead server and libpq never tried its standby.

| Option | Verdict |
| --- | --- |
| Intercept `connect`, and dial before it runs | A non-blocking call would block, or the host would have to imitate `EINPROGRESS`, `poll` and `SO_ERROR`. |
| Give the sandbox a socket of the host's network | It could be connected again, to any address. |
| A user-space TCP stack behind a TUN device | Far more code and CPU for each byte. |
| Hold the SYN until the dial ends | Chosen, and the only one built. The sandbox's own kernel then produces every result. |

A socket filter makes the listener drop a SYN without a mark. A raw socket sees it, and after the dial sends it again with the mark,
or a reset, or an ICMP error. After a timeout it sends nothing, and the client's retransmission causes the next dial.

`-bench Connect -benchtime 300x -cpu 4`, alternately, on the same machine at a load average of about 107:

| µs | Before | After |
| --- | --- | --- |
| A sandbox's first connection, with its network's setup and release | 933, 693, 716 | 1,211, 1,404, 1,023 |
| A later connection | 521, 487, 439 | 675, 595, 413 |

With a closed port first and PostgreSQL 15 second in its list of hosts, libpq in a deployed function connected to the second.

## UDP

Each allowed address also gets a UDP relay, at the sandbox's first UDP socket. The hard part is failing other sends: a datagram to
a closed loopback port, such as statsd's default, succeeds on any Linux machine.

| Option | Verdict |
| --- | --- |
| `IP_RECVERR` | Fails the next call, not this one, and leaves `POLLERR` set. |
| Intercept `sendto` and `sendmsg` | Would slow TCP too, for programs that write with `sendmsg`. |
| Routing rules that deny UDP by default | Chosen. `bind` is intercepted, so that a function still reaches its own sockets. |

My first plan allowed any datagram from a bound port, for replies. Node.js binds every socket before it sends, so that would have
allowed everything. The rules allow the ephemeral ports instead, which a namespace moves to 61000 and above.

I also took `IFA_F_NODAD` to make an IPv6 address usable at once. Its route comes later, from a work queue, and on a loaded machine
20 of 150 first sends failed with `ENETUNREACH`. The host now waits for the route: 0 of 150.

## A wrong guess

The first forwarder did not look at the lease, on the reasoning that suspended sandboxes send nothing. `burst verify`
paused a whole host for 3.7 s. On resume its sandboxes ran before the host noticed the expiry, and four superseded runs
reached their server after their reruns had begun. The forwarder now reads the lease before each dial and each write,
and resets a connection whose epoch has ended. A pause between that read and the write can still let one write
through, which is why handlers need the invocation ID as an idempotency key.
