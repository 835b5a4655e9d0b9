# Control runs

Status: undone. The whole design is in commit fded3147d, and [its test on a real cluster](#why-it-was-undone) found four regressions.

**Problem.** [Repeating the wait](repeating-the-wait.md) is right only if the rerun's earlier steps take the same time, and every rerun is cold. An independent tester (a model) made slower reruns [release paid seats](bugs/slower-rerun-meets-a-timer.md),
and the rule that held their writes made [handlers without a timer diverge](bugs/rerun-without-a-timer-diverged.md). Each fix had moved the error between those two.

**No rule is right by construction.** Let the first run write once beside its payment and once after the answer, and let a slower rerun make an unrecorded write while that answer waits. Three handlers show the host just that.

| Handler | The rerun's write | Right | Wrong |
| --- | --- | --- | --- |
| Its timer had expired, and it had released the seat | A cold handshake for the release | Pass it | Answer at once |
| It had sent metrics and the ticket | A release | Answer at once | Pass it |
| It has no timer | A cold handshake for a query | Either | An error |

So only an error is safe for the first two, and only the third forbids one. That third can be told apart by an experiment, which no earlier rule made.

## The design that was built

1. **A write has a cause.** The first within 50 ms of a reply or an answer follows that input. Any other may follow a timer, also if only its connection did. The earlier window of 250 ms, for any number of writes, was too wide to rely on.
2. **An answer has a safe age:** its recorded age, less the time by which the rerun's steps were slower. No new timer can expire before it. If all missing writes had followed inputs, the answer comes then.
3. **Otherwise the run is in an extension from that age,** as a faster run is from the recorded age. The separate rule for slower queries and its threshold of 0.25 s are gone.
4. **An unrecorded output in an extension is held, and tested.** A control run gets the answer at once, and sends only what the probed run had sent. If it makes the held output too, that does not depend on the answer, and passes in the next run. If not, the run diverges.
5. **Two kinds of write need no test.** One follows an input; after a recorded answer it restarts the run once, so a timer must coincide with a reply twice. The other goes where a missing write without an input went.

## Options

Simulated, with `go test ./internal/host/calls/journal -v -seeds 2000`. Each set has 40,000 invocations with one or two lost hosts. "Drawn" is the earlier set. "Cold" adds an SDK that takes up to 1.15 s of a timer of 1 s, and is hostile on purpose.
Wrong results include those whose answer came between the timer and its first output.

| Rule | Drawn: wrong | Diverged | Without a timer | Cold: wrong | Diverged | Without a timer |
| --- | --- | --- | --- | --- | --- | --- |
| The previous rules | 13 | 337 | 18 | 1,560 | 1,877 | 83 |
| **Built** | **11** | **214** | **0** | **739** | **1,746** | **0** |
| Only rules 1 and 2 (d15bfea1b) | 13 | 332 | 19 | 1,476 | not counted | not counted |
| Rules 1 to 4, and every write that follows an input passes | 14 | 249 | 0 | 699 | 2,039 | 0 |

The rows below each change the last one.

| Rule | Drawn: wrong | Diverged | Without a timer | Cold: wrong | Diverged | Without a timer |
| --- | --- | --- | --- | --- | --- | --- |
| An error in place of any rerun with a write beside a call | 0 | 27,537 | 6,901 | 122 | 28,513 | 9,099 |
| Only recorded outputs leave while an answer waits | 10 | 13,632 | 3,259 | 637 | 8,619 | 1,661 |
| No control runs | 14 | 368 | 33 | 695 | 2,370 | 133 |
| No safe age | 13 | 202 | 0 | 936 | 1,752 | 0 |
| No wait for writes that had followed inputs | 22 | 229 | 0 | 769 | 1,952 | 0 |
| No steps and no pacing: the whole time before the call is both lead and lag | 69 | 2,872 | 0 | 677 | 4,097 | 0 |
| No [early writes and calls](bugs/timer-expires-as-its-call-is-sent.md) | 13 | 314 | 0 | 1,372 | 1,864 | 0 |

The two strict rules fail a third to two thirds of the drawn handlers without a timer, and are still wrong. The version without steps would have deleted the most code. The 104,000 chosen handlers keep their 4,976 divergences and no wrong result.

Not built: stopping the sandbox's clock, which Linux allows only at the start of a time namespace; and hooks on the timers of Node.js and Python, which would miss Go, threads and every image.

## Wrong guesses

- The aim was fewer rules. One threshold went, and the control run came.
- A control run first began at one probed call, and passed the held write before that call without noticing. It now compares from its start, for all calls that had held the write.
- It first passed every recorded write. A ticket can have the release's length, so it passes only what the probed run has sent.
- Any lag first began an extension, whose second of silence made timers expire in runs that were a tick behind. It now takes the same 0.1 s as a lead.
- Progress reports end with the call and vary in length, so no control run repeats them. That was found by reading, after the model had passed, and costs 40 of the cold set's wrong results.
- Comparing the time since each kind of write, as for a lead, gave 17% more divergences and no fewer wrong results. Bounding paced answers by the safe age changed nothing.
- Holding writes that follow an input too was as safe in the model, but a cold TLS handshake would take a control run for each message.
- The restart of rule 5 removed the last two wrong results of the drawn set that were not unseen. It makes them rarer, not impossible.

## Why it was undone

An independent tester (a model) used real SDKs and TLS for half an hour. The previous rules had no wrong result in any of these.

| Handler | What happened | Why the model had missed it |
| --- | --- | --- |
| It polls over HTTPS, and then races a payment. The rerun's first poll succeeds. | The last poll was recorded as an early write, so the host itself made the timer expire. The release began with the missing ClientHello, and passed: 8 of 8 paid seats. | Every run had the same number of steps. |
| The same without TLS, or with a heartbeat in place of the timer | A paid order diverged. | The same |
| Both the ticket and the release begin with `BEGIN` | The control run made `BEGIN` too, and the release then followed its reply. | Its branches had no common first write. |
| Heartbeats go to the database | The release passed as one of them. | It was a known price, and the model's heartbeats never met a timer. |

The common error is that the new rules withheld more answers, and also let more writes pass meanwhile. A control run shows that one write is independent of the answer, and says nothing about the next.
Requiring the same age in both runs would repair the third case only. The previous extension is strict, and its errors are at least explicit.

**Rules 1 and 2 alone** were kept at first, in commit d15bfea1b: a rerun that was behind got its recorded answer sooner if inputs explained every write beside the call. The model's slower reruns then released 0 of 2,000 seats in place of 566, and a real cluster's 0 of 22 in place of 5.
A second independent tester (a model) broke that too. With `Promise.all([race(payment), query()])`, the handler acts on its expired timer once the query has returned, so the release follows a reply in every run. Slower reruns ticketed 6 of 6 released seats.
A write that follows a reply can still depend on a timer, so the premise of rule 1 was false. That bug needs only a lag, and the older one also a timer with little time left, so these rules went too.

`TestSlowerRerunRepeatsAReleaseThatHasFollowedAReply`, `TestRerunThatPollsLessGetsItsAnswerAtOnce` and `TestExtensionPassesNoReleaseThatResemblesOtherWrites` fail with the undone rules.

## What remains

[Early timers](bugs/timer-expires-as-its-call-is-sent.md), [slower reruns](bugs/slower-rerun-meets-a-timer.md) and [divergence without a timer](bugs/rerun-without-a-timer-diverged.md) are open.
A third of the cold set's wrong results have an answer between the timer and its first output, which only the strictest rule above avoids. A timeout that closes its request has none of these ambiguities.

Not tried: telling a sleep from a slow SDK by the sandbox's CPU time, which would confine the early writes to the case that needs them.
