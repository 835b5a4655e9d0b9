# A call got the answer for another client context

**Found by** an independent tester (a model). The last release has it too.

**Symptom.** boto3 asked for two tenants' balances with one payload, and the tenant in `ClientContext`. The first call timed out, and the second returned the first tenant's balance, 3 of 3 times.

**Cause.** A call's identity leaves out the client context, because tracing libraries put a new span's ID there. The second call thus looked like the handler's retry, and joined the first.

**Fix.** A call that would join an unanswered one of its run [ends that run as ambiguous](prefix-reader-lost-a-call.md) if the two contexts differ. The restart joins the first call, which has had more time by then. The comparison skips members whose names belong to tracing. OpenTelemetry for JavaScript and Datadog for Python put theirs into `custom` or `Custom`,
by their sources; the other names were not checked. An SDK's own retry and a named call are not compared.

| Option | Verdict |
| --- | --- |
| Make the context part of the identity | It changes stored IDs, and an unknown tracer's ID would charge each retry twice. |
| Refuse any difference | A traced handler could never retry. |
| Refuse a difference outside tracing | Built first. A second tester (a model) put the attempt's number there: 3 of 3 handlers got the refusal, released the seat, and were then charged. |
| **Restart at such a difference** | Chosen. The handler sees no error. A call that outlasts five of its timeouts, or whose timeout a call or write has followed, saves an error that names the cause. |

**Cost.** With the attempt's number in the context and a log line after the timeout, 3 of 3 charged orders saved that error, and used to be confirmed. It stays, because another tenant's answer is worse.

**Open.** The journal holds no context. A rerun that makes such calls in another order, or one more because its cache is cold, gets their answers in the recorded order: 3 of 3 for that tester.
A recorded hash would show that, but would fail every rerun with a deadline or an unknown tracer's ID in its context, so it was not built.

**Tests.** `TestCallWithAnotherClientContextDoesNotJoinAnAbandonedCall` and `TestRetryJoinsItsCallWithOtherTraceIDs`. `TestRerunGetsNoAnswerForAnotherClientContext` and `TestRetryWithAnotherClientContextSucceedsAfterAWrite` are expected failures.
