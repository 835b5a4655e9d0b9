# A capped queue ran at a fifth of its rate beside other waiting queues

**Found by** a developer (a model), because `TestWorkForWaitingBacklogsDoesNotGrowWithTheFunctions/permits` passed only by its seed. All figures are simulated.

**Symptom.** 100 events of 50 ms at a cap of 2 need 2.5 s. Beside 200 other functions that waited for permits, they took up to 16 s.

**Cause.** A denied shard asks again when its wait has tripled, and nothing else told it of a free permit. Each idle period made the next one longer. There were three ways to one:

- The owner kept a permit for the shard with the lowest rank, which was not asking.
- A holder whose own queue had emptied told nobody.
- A grant took all that the shard needed, not what the owner had allotted to it. The next shard's grant was then empty, and its demand had already been deleted.

**Fix.** The owner announces a free permit to the shards that are next, once for each denied request. A holder reports an idle permit if another shard waits. A grant is what was allotted.
Both messages are hints without a commit, and the polls remain for those that are lost and for stores of the release, which ignore the two new fields.

| Seconds over six seeds, half with 10 ms between the events | Least | Alone | Beside 200, before | After |
| --- | --- | --- | --- | --- |
| 4 shards, cap 2, 50 ms | 2.5 | 2.9 to 3.2 | 4.0 to 13.3 | 2.8 to 3.0 |
| 12 shards, cap 2, 50 ms | 2.5 | 2.9 to 3.3 | 8.5 to 15.8 | 2.8 to 3.1 |
| 12 shards, cap 8, 200 ms | 2.5 | 2.7 to 3.4 | 4.6 to 8.0 | 2.7 to 2.8 |
| 12 shards, cap 2, 1 s | 50 | 50.4 to 50.8 | 54 to 85 | 50.4 to 51.3 |

**Wrong guess.** I took the first way for the whole cause. The announcement alone changed nothing at a cap of 2 with simultaneous events, whose holder keeps its permits until its queue is empty.
With the report, one seed of eight still stalled for 0.5 s, and a trace showed the third way. An announcement can also overtake the denial, so it holds until the next request.

**Cost.** At most two more calls between stores for each permit that changes shards while others wait. A function alone made between 16% fewer and 23% more calls, and 200 that only wait make no more.

**Test.** `TestSimulatedBacklogUsesItsCapBesideManyWaitingFunctions` allows 3.75 s, and all of its eight seeds fail without the fix. With it, 120 seeds took under 3.25 s.
