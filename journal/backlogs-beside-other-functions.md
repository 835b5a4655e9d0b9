# Another function beside backlogs

**Question.** Does a function keep 99.9% at first try beside 1,000 functions with a backlog? With a cap of 2, it once had 1,045 of 1,500, and the fix had only been simulated.

**Run.** 10111750 with three stores and four hosts, as processes on a 32-core AMD EPYC virtual machine that ran nothing else. Each of 1,000 functions had 30 queued events that sleep for 20 s. Another was called 100 times a second for 25 s,
first at a cap of 1, and then after an update of all to 2. Three runs:

| Cap | Running; queued | First tries, of 2,500 | p99, ms | The stores' cores |
| --- | --- | --- | --- | --- |
| 1 | 1,000; 28,000 | 2,500, 2,499, 2,500 | 35, 51, 65 | 1.2, 1.4, 1.4 |
| 2 | 2,000; 24,000 | 2,500, 2,500, 2,500 | 48, 67, 47 | 2.8, 2.7, 2.8 |

It does. The stores' CPU time is high for 100 events and 100 calls a second, and was not profiled.

## The cancellation of a million events

Another function was called 100 times a second, from 5 s before `burst cancel --queued` of a paused function's million events. At 2162ef43, with three stores and two hosts, on a 32-core AMD EPYC virtual machine that ran nothing else:

| Runs | First tries after the command | p99, ms (7 or 8 before it) | Longest call, ms |
| --- | --- | --- | --- |
| Three of 90 s, which cover all of the cancellation | 9,000 of 9,000 in each | 27, 25, 25 | 37, 39, 40 |
| Three of 30 s, which cover a third of it | 3,000 of 3,000 in each | 26, 25, 28 | 36, 35, 45 |

So it keeps 99.9% there. The command returns in 0.1 s, and the stores save the errors for 70 to 80 s, about 15,000 a second. They logged no warning in the long runs, and no sync in the seconds with the slowest calls exceeded 32 ms.

**It is expensive.** The three stores use 14 to 15 cores and write 280 MB/s meanwhile, which is 1 ms of CPU time and 19 KB for each event. That was not profiled.

**It failed on a busy machine.** Two runs at about f7bde7c8, on five cores of an Intel Xeon virtual machine whose disk others shared, had 2,323 of 3,000 and 1,432 of 1,500; the second had 1,490 of 1,500 before the command.
They were not traced. The pace of the errors follows the stores' CPU utilization and not their syncs, so a slow disk is my guess. A quiet machine with few cores or a slow disk has not been tried.

## Recursive Events are not paced (open)

The Events of handlers [start without the pace](bugs/events-of-handlers-lagged-a-step.md), because admission has limited the requests that send them. That is not true of Events that events send.
On five busy cores, a function that sends three Events to itself started 330 to 400 a second, and the stores used 2.2 cores. Another function had 1,497 of 1,500 first tries, at a p99 of 35 to 57 ms, in one run.

No fix was built. Exempting only the Events of senders that are not recursive is the one to try; its risk is that a steady recursive job on a busy store falls to 20 starts a second and expires.
A second reading found two more obstacles. A shard has one queue of turns, so a paced function would also delay the free starts of the others, and would need a queue of its own.
And a job that continues in a few Events to itself looks like a runaway at its second step. Giving each request 16 free starts, the length of a chain, would spare such jobs, but 50 requests a second would then allow 800 starts, twice what was measured.
`TestRecursiveEventsArePacedOnABusyStore` is an expected failure.

## A serial queue beside stores of the release

One inversion was seen while nodes of ebdd70f1 remained, and no log of it is left. I did not reproduce it: 600 events under seven or eight pauses of a store, of 1.6 s each, had none with three, one or no store of the release.
By reading, a leader of the release [overtakes a shard that is silent for a second](bugs/serial-queue-reordered-by-a-link-failure.md), and [does not wait for an unfinished event](bugs/serial-queue-overtook-an-unfinished-event.md).
It decides that from the lack of an answer, so no newer node can prevent it. The order is exact once every store is upgraded.
