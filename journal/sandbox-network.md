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
the real name for each connection. The costs are a copy through the host, TCP only, and a `connect` that succeeds
before the server has answered.

## A wrong guess

The first forwarder did not look at the lease, on the reasoning that suspended sandboxes send nothing. `burst verify`
paused a whole host for 3.7 s. On resume its sandboxes ran before the host noticed the expiry, and four superseded runs
reached their server after their reruns had begun. The forwarder now reads the lease before each dial and each write,
and resets a connection whose epoch has ended. A pause between that read and the write can still let one write
through, which is why handlers need the invocation ID as an idempotency key.
