# A gateway that is far later than its peers

**Status:** built. [The window has since grown](bugs/pausing-gateway-stayed-healthy.md) to 150 pings.

## Problem

A gateway that lacks CPU time or loses packets keeps its lease and answers `/healthz`, but misses the decision deadline. Its load balancer goes on sending it an
equal share, so one gateway of three turns a large part of all first tries into 503s. A check of its own delay alone would take every gateway out when a store is slow.

## Options

| Option | Verdict |
| --- | --- |
| Compare the shares of late decisions | On paper. A gateway that has left its balancer has no decisions, so it would return by a timer and fail again. One client's large events would also count against its gateway. |
| Send the figure with the lease, and let the catalog decide | On paper. It changes the member view for every host, and stops with the catalog. |
| **Ping the stores ten times a second, and ask the peers only when many pings are late** | The same measure with and without traffic. A healthy cluster exchanges no figures. |

A ping is timed from when it was due, so a process that wakes late counts too. One long pause is one late ping, and a gateway that is cut off has [its own rule](../internal/gateway/cutoff.go).

It fails with 15 late pings of 50 if more than half of the others have an eighth as many at most. Those cannot fail themselves, so half always pass. A first choice of 10 and a fifth was
dropped after a calculation: with 10% of pings late everywhere, independently, it would fail a gateway in 0.3% of the windows.

## Measurement

Three gateways on three shared cores, one run. One was stopped for 40 to 80 ms after every 15 ms, for 8 s. It failed its check from the fourth second, and passed again
within 2 s of the end. The other that was polled never failed, and `burst status` named the right one. Packet loss was not tried, and 5% of it delays too few pings to reach the threshold.
