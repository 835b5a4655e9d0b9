# Decisions are late under overload (open)

**Found by** the benchmark `burst bench rate-overload --duration 30s`, whose seven control nodes share two cores.

Three alternating runs on a 32-core virtual machine (AMD EPYC) whose processors had other tenants. The last column is the time for which they waited for the
physical ones, so the runs are comparable only roughly.

| Commit | Decided in 50 ms at the client, % | Second function accepted, % | Wait for processors, s |
| --- | --- | --- | --- |
| 21284de | 16.0, 8.0, 10.6 | 4, 1, 3 | 2, 109, 17 |
| a4953e8 | 90.5, 94.5, 48.9 | 78, 54, 11 | 45, 28, 299 |

The gain comes from [the gateway's window](gateway-window.md). No run lost an invocation or gave a wrong answer. The remaining delay has not been traced: the generator's own
p99 lag was 270 to 1,700 ms in the later runs, so it needs a machine without other tenants.

`TestDecisionsAreOnTimeWhenTheControlNodesAreSaturated` is the expected failure.
