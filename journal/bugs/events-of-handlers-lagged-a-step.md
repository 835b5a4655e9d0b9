# The Events of handlers waited half a second after a step in the load

**Found by** a model, in `burst bench checkout`: the ticket's Event took 220 to 530 ms at the median, against 11 to 26 at ebdd70f1 ([the figures](../one-queue-for-events.md#cost)).

**Cause.** A busy store started events at the mean rate of handlers' Events over a second, plus 20 a second. After a step that mean lags, by a second's Events in all, and 20 a second take 7 s to make up for 133.
The suspects that I read first, the watermarks and the schedulers' CPU limit for events, had no visible part in the median.

**Fix.** Each Event that a handler queues earns its store one start without a turn. Unused ones expire with the same mean, so a paused function earns no burst.

At 90 orders a second on five cores of a busy Xeon, one run each, the ticket's p50 / p99 went from 61 / 671 to 10 / 59 ms, and in the step's first two seconds the p50 from about 450 to 10 to 29.

At 400 a second on 16 cores of an idle EPYC, in three alternating runs, the p50 went from 310 to 350 ms to 23 to 33, and the p99 only from 710 to 870 to 590 to 820. The release's was 40 to 140.
[Nine later pairs](../earlier-figures.md#the-checkout) confirm that: a median of 769 ms against 118, and 7.3 s in a run whose machine was short of CPU time.

**What remains** is probably the contract of the queue: an event gets no credit on a host above half of its CPU limit, nor for 250 ms after a refusal, and that step has refusals. Without those two rules, the p99 at 120 orders a second on five cores was 88 and 252 ms,
against 177 and 688 with them. They stay, because they keep events from taking the buyers' CPU time.

**Test.** `TestEventsOfHandlersDoNotWaitAfterAStepInTheirRate`.
