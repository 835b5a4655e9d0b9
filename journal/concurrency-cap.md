# An exact concurrency cap across shards

## Problem

`--max-concurrency` protects something downstream, such as a database with 20 connections, so it must never be
exceeded, not even during a failover. A function's invocations are spread over all shards. With a cap of 1, a client
that calls in sequence reaches a different shard each time and must not be refused.

## Options

| Option | Why not |
| --- | --- |
| Divide the cap among the shards | A cap of 1 cannot be divided by 12. |
| Route a capped function to one shard | A deploy that sets the cap would move IDs, and retries would miss their results. |
| Count in a scheduler | Its state is soft, so a failover forgets the count. |
| Leases that expire | Safety would depend on clocks, and a token would be unusable for a lease time after each failover. |
| Return each token when its run ends | The client's next call races the return, and every invocation costs two more commits. |

## Design

One shard owns a replicated account of each shard's holding. A holder keeps its tokens in memory only. Its messages
are absolute statements, "I use at most n", ordered by Raft term and a counter, so loss, repetition and reordering do no
harm. When tokens are short, the owner asks the holders for new statements and commits them together with the grant.

A new leader needs no recovery step. Its unfinished records are within its predecessor's holding, it treats nothing
else as usable, and the predecessor's idle tokens are recalled when somebody needs them.

Two races needed a rule each. A statement made while the same shard's request is in flight could undo the grant, so
the shard makes none then. A deploy can set a cap between admission and commit, so the command names the cap under
which it was admitted, and the ledger sends a mismatch back to admission.

## Refusals below the cap

The first version asked for 1/32 of the cap as spare tokens, and waited 5 ms after a denial. A test with 100
closed-loop clients and a cap of 100 was refused at its 73rd request: spare tokens sat idle, concurrent requests
counted on the same recalled tokens, and the losers' 5 ms waits used up their 25 ms.

Simulated, with 12 shards, message delays up to 1 ms, runs up to 200 ms, and 6,000 invocations over three seeds:

| Variant | Refused, 100 clients at cap 100 | Requests and recalls for each invocation, same load | The same, 100 clients at cap 1,000 |
| --- | --- | --- | --- |
| First version | 12 | 7.06 | 0.01 |
| Retry at once, then after 1, 2, ... 8 ms | 4 | 8.29 | 0.01 |
| Spare tokens are 1/32 of what is left | 2 | 6.22 | 0.01 |
| Both (chosen) | 0 | 7.22 | 0.01 |
| The new retry and no spare tokens | 0 | 7.27 | 0.05 |

No variant refused one client at cap 1 (2.0 messages for each invocation) or four at cap 4 (4.3). Spare tokens gain
less than we expected under steady load, because a shard keeps the tokens that it has used. They remain for bursts,
where demand only grows; we have not measured that case.

## Requests that race for one idle token

On real stores, 20 clients at a cap of 20 were still refused in about 1% of their calls, and more on busy processors. Each call then moves a token, which takes a
recall and a commit, and an arrival waits for half of its decision time: enough for about two commits. The simulation above had commits of 1 ms, and hid that.

Each request had its own view of the recalled tokens. Two that ran together took the first answer that arrived, which was the same, and the second one learned
from its commit that it had nothing. It had meanwhile discarded the other answers. The owner now keeps every answer, and the grants that it is committing, in one account that all
requests share. That only guides it: the ledger still computes each grant, so the cap does not depend on this.

Simulated, 12 shards, message delays up to 1 ms, a wait of 25 ms, as many clients as the cap, refusals in 4,000 requests:

| Cap | Commit, ms | Runs up to, ms | Before | After |
| --- | --- | --- | --- | --- |
| 4 | 3 | 2 | 23 | 0 |
| 20 | 3 | 2 | 7 | 0 |
| 20 | 6 | 2 | 77 | 3 |
| 20 | 6 | 20 | 135 | 0 |
| 20 | 10 | 2 | 385 | 80 |
| 100 | 6 | 20 | 6 | 6 |

Refusals remain when commits are slow. They say that the stores did not count in time, and do not name the cap.

| Option, on paper | Objection |
| --- | --- |
| Accept an arrival into the queue when its token is late | It ends these refusals. But at a full cap a slow owner would accept up to a cap's worth in each shard, which then waits for as long as the holders run. |
| Wait for longer | The acceptance needs a commit too, so the 429 becomes a 503. |
| Commit only each shard's highest holding, and move tokens in the owner's memory | It saves the commit. A new owner would count those maxima until every shard has answered, so one unavailable shard would stop a small cap altogether. |

Measured on an idle 32-core AMD EPYC, 20 clients at a cap of 20, three alternating runs of about 4,500 calls: 4, 26 and 1 were refused at commit 0d009609, and none at 9cc87c89, which has other changes too.
On three busy cores, one run each, 5.5% before and 0.9% after.

## No refusal without a verdict

The 429 for a late token was false by construction: the owner denies a token without a commit, so an answer that is late is nearly always a grant. The second option above is built after all. An arrival is refused only once the cap
is known to be reached, and otherwise waits for as long as its caller does. Three commits in a row (the shard's previous grant, its own, and the acceptance) now have the whole decision time, where the first two had half of it.
Beyond that the answer is a 503, as for any function whose commits are late, and a function URL waits on. `TestClientsWithinCapAreNotRefusedWhileCommitsAreSlow` has caps of 1, 4 and 20 and commits of 5, 17 and 100 ms.

The price: while the owner's shard has no leader, a submit without an ID gets 503 where it got a 429 that was safe to repeat under a new ID.

Twenty clients without retries at a cap of 20, for 5 s on four busy cores, while SIGSTOP stopped each store for a quarter of the time in pauses of 3 ms. Three alternating runs of about 3,600 requests:

| | 429 | 503 |
| --- | --- | --- |
| ebdd70f1 | 283, 255, 318 | 26, 23, 38 |
| Now | 0, 0, 11 | 123, 63, 200 |

The 11 named the cap, probably rightly: a client that got 503 went on with a new ID while its last one could still run.
