# A call got the answer for another client context

**Found by** an independent tester (a model). The last release has it too.

**Symptom.** boto3 asked for two tenants' balances with one payload, and the tenant in `ClientContext`. The first call timed out, and the second returned the first tenant's balance, 3 of 3 times.

**Cause.** A call's identity leaves out the client context, because tracing libraries put a new span's ID there. The second call thus looked like the handler's retry, and joined the first.

**Fix.** A call that would join an unanswered one of its run is refused if the two contexts differ. The comparison skips members whose names belong to tracing. OpenTelemetry for JavaScript and Datadog for Python put theirs into `custom` or `Custom`,
by their sources; the other names were not checked. An SDK's own retry and a named call are not compared.

| Option | Verdict |
| --- | --- |
| Make the context part of the identity | It changes stored IDs, and an unknown tracer's ID would charge each retry twice. |
| Refuse any difference | A traced handler could never retry. |
| **Refuse a difference outside tracing** | Chosen. An unknown tracer, or an attempt's number in the context, costs a retry an error that names the cause. |

**Limit.** The journal holds no context. A rerun that makes such calls in another order gets their answers in the recorded order, so the manual asks for different payloads.

**Tests.** `TestCallWithAnotherClientContextDoesNotJoinAnAbandonedCall` and `TestRetryJoinsItsCallWithOtherTraceIDs`.
