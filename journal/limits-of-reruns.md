# The limits of calls and reruns, tried again

[The manual](../docs/calls.md#what-no-host-can-see) lists wrong outcomes as limits. A limit may stay only if no fix exists, so each was tried again. The proof is always a pair of handlers that show the host the same events and need opposite
treatment. An error is safe for both, so the table also has what it costs. Counts are simulated at fded3147d, with `-seeds 2000`; "plain" are the 10,024 drawn invocations without a timer. [Timers beside a call](control-runs.md) have their own entry.

| Limit | The same events come from | Tried |
| --- | --- | --- |
| A rerun confirms a step that a network write has undone after successful calls: 487 of 2,000 | An order that stores its result after its calls | No rerun after such a write: 0 wrong, and 6,817 plain orders fail. The rerun must repeat every such write: 2,414 plain ones fail, because warm runs write other things, and each write would need a commit. |
| A failed request is sent again after its compensating call | A query between two calls. The request precedes anything that could differ. | The same first rule. A run that ends with its own error is already final. |
| A rerun diverges if only a warm run has made a call: 852 of 2,000 | A rerun that omits `release seat-12`, which the sandbox has also made before | [Allowing it](call-journal.md#options): 510 wrong. The outcome is an error. |
| A rerun diverges if its cold SDK times out before it sends a call | With the call still open at the loss, a rerun that picks another provider. With a later write, one that finds its late payment and skips the release. | [Built and undone](bugs/rerun-diverges-on-an-unsent-call.md). It is safe only if a later call is recorded and no write has followed, which would not have saved the tester's orders. The outcome is an error. |
| A rerun with another payload meets its own open timer of under 0.5 s, and undoes a step: 1,595 of 2,000 | A branch that sleeps or loads before the query that its recorded call needs | Holding writes from 0.1 s: 0 wrong, and 76 of 2,000 such deterministic orders diverge. The first handler breaks the contract, so the second keeps working. A narrower rule was [built and undone](bugs/short-timer-of-a-diverged-rerun.md). |
| Two intended identical calls of a client without `amz-sdk-invocation-id` share a request ID | The automatic retry of a client whose transport has read the answer as its timeout expired, such as Go's | Only by argument. [The read position](bugs/retry-after-an-unread-answer.md) is the end of the answer in both. A new ID would charge that retry twice, and depend on timing that no restore can repeat. [A refusal](bugs/retry-of-an-sdk-without-an-invocation-id.md) was built, and broke polling. |
| A `provided` client that posts nothing and polls again gets its event twice | [A client whose timeout has discarded the event](bugs/abandoned-polls.md) | Only by argument. Both have read all of it. The first breaks the Runtime API. |
| The retry of a caller from before cluster version 6 confirms what it undid | A retry after a failed mail. Those releases stored nothing that differs. | Only by argument. Ending all such retries loses those tickets. A count in `burst status` would be a warning. |

Two more were only read.

- **Waits without a limit.** A suspended caller waits as long as its callee's shard is silent, as that shard's own invocations do. A limit would save an error for an order that may be charged. `Event` calls that starve behind synchronous ones stop the roots at 64.
  A recursion beyond its cap could be suspended at once in place of after a minute, which is possible and was not built: each suspension reruns a handler, and a full cap is usually brief.
  Nor does the caller's host know that only its ancestors hold the cap, so it would suspend every recursion that meets other traffic there, and resend its network requests.
- **Replays that are refused after an upgrade** [lack the data](leads-on-calls-that-did-not-reproduce.md) that would rule out a second charge.

`TestRerunConfirmsNoStepThatWasUndoneOverTheNetwork`, `TestShortTimerOfADivergedRerunCausesNoRelease` and `TestRerunMayOmitACallThatItsSDKHasNotSent` are expected failures.
