# Decisions are late under overload (open)

**Found by** the benchmark `burst bench rate-overload --duration 30s`, whose seven control nodes share two cores.

Three alternating runs on a 32-core virtual machine (AMD EPYC) whose processors had other tenants. The last column is the time for which they waited for the
physical ones, so the runs are comparable only roughly.

| Commit | Decided in 50 ms at the client, % | Second function accepted, % | Wait for processors, s |
| --- | --- | --- | --- |
| 21284de | 16.0, 8.0, 10.6 | 4, 1, 3 | 2, 109, 17 |
| a4953e8 | 90.5, 94.5, 48.9 | 78, 54, 11 | 45, 28, 299 |

The gain comes from [the gateway's window](../gateway-window.md). No run lost an invocation or gave a wrong answer. The generator's own
p99 lag was 270 to 1,700 ms in the later runs. [The figures](../earlier-figures.md#on-one-machine) have later runs, whose processors waited under 2 s.

## Where the rest is

In six runs at 6,000 a second, 72 to 525 of 180,000 invocations had a late decision, and all but 9 of the 2,383 were sent in the first 300 ms. Most of the second function's 503s
were in the first second. The window begins at its maximum, and can only halve every 35 ms.

I first blamed the hosts' restores on the shared cores. With `--host-cores 3` the counts stayed at 423 to 512, so that was wrong.

| Attempt, three alternating runs of 8 s | Late decisions | Verdict |
| --- | --- | --- |
| Unchanged | 542, 327, 301 | |
| The maximum lowered to the floor | 34, 73, 29 | Dropped. Some stay late, one stall of a store then causes refusals at normal load (`TestOneStallRefusesNothing`), and the model's goodput falls from over 190,000 to 137,000. |

A gateway learns that it is overloaded only from late decisions, so a limit that refuses nothing at normal load admits some too many at a step.

Two later attempts acted only while the processors are saturated. The last column has three alternating runs of 3 s at 2,100 a second, with the whole cluster and its generator on three shared cores.

| Attempt | Longest decision in the model, ms | Late decisions, of 6,300 |
| --- | --- | --- |
| Unchanged | 580 | 774, 107, 61 |
| Hold the limit at its floor | 178 | 15, 38, 485 |
| At each late decision, lower it to twice the decisions of an interval | 81 | 52, 183, 104 |

Both were dropped. Neither reaches 50 ms, both refuse requests after one stall at normal load, and those runs cannot tell them from the noise. In the model the gateway would have to refuse 22 ms into the step, when
no decision has been late yet, and a store that slows down for a moment looks the same.

`TestStepIntoAnOverloadQueuesNoRequestBeyondItsDeadline` is the expected failure, in a model on a simulated clock. [The changes for machines that pause](../slow-machines.md#costs) left the counts as they were.
