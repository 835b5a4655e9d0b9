# HTTP/1.1 submits waited a second in place of a refusal (partly open)

**Found** in the manual, which stated it as a limit. Beyond [the gateway's window](../gateway-window.md), such a submit waited up to a second for a ticket, whatever was short.

**Method.** One gateway, one store and a generator, each on one core of a shared 32-core virtual machine, repeat 50 completed IDs for 6 s. The generator ignores `Retry-After`, and has at most 4,000 connections. A slow store is stopped for 28 of every 30 ms.
Cells have the requests served a second, and the share of all responses within 50 ms, for two to four runs. Other processes used those cores at a low priority.

| Load | Wait 1 s | Refuse at once | Refuse after 10 ms | **10 ms, or 1 s on busy CPUs** |
| --- | --- | --- | --- | --- |
| Slow store, 2,000 a second | 1,207 to 1,229; 5 to 8% | | | 1,039 to 1,225; 87 to 92% |
| Slow store, 4,000 a second | 1,174 to 1,182; 1% | | | 726 to 1,195; 28 to 100% |
| Slow store, 6,000 a second | 951 to 1,176; 1% | | | 714 to 1,187; 43 to 93% |
| Slow store, 300 connections | 1,172 to 1,187; 3% | | | 1,022 to 1,197; 89 to 91% |
| Saturated gateway, 300 connections | 11,860 to 19,504; 99% | 7,864 to 8,959; 100% | 9,717 to 12,936; 99 to 100% | 12,589 to 19,252; 99 to 100% |
| Saturated gateway, 2,000 connections | 10,632 to 13,372; 3 to 4% | 191 to 263; 16 to 20% | 102 to 116; 39 to 46% | 12,842 to 14,586; 47 to 49% |
| Saturated gateway, 25,000 a second | 11,010 to 15,191; 4 to 5% | 1,331 to 1,388; 37 to 45% | 122 to 528; 30 to 47% | 10,888 to 11,911; 45% |

**Fix.** A submit is refused after 10 ms unless the gateway's CPUs are over 60% busy. With a slow store the wait had bought nothing. The low figures there are from the first of two runs; I suspect that other processes made the core count as busy.
`TestRequestBeyondTheWindowIsRefusedAtOnceOrWaits` fails without the fix.

**Cost.** A burst of HTTP/1.1 submits beyond the window of an idle gateway gets refusals, as over HTTP/2, where it was served late.

**What stays.** On a saturated gateway, refusing lost 88 to 99% of the goodput beyond 300 connections, and most refusals were still late. That core refuses at most 35,000 requests a second over HTTP/1.1, while 2,000 connections
that send again at once need 40,000 responses a second to get each in 50 ms. No rule can keep the promise there, so the gateway keeps its goodput. The guarantees name a saturated gateway as a limit.
