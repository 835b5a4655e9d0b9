# A handler's retry charged again if its answer was written but not read

**Status.** Fixed, except for botocore with an answer of over 4 KiB.

**Found by** an independent tester (a model).

**Symptom.** With JavaScript's SDK v3, `AbortSignal.timeout` and a retry loop, 15 of 15 orders were charged under two request IDs when the event loop was busy beyond the timeout. A pause of the host did the same to 2 of 144.

**Cause.** A series of identical calls counted an answer once the host had written it. The handler's retry has a new SDK ID, so it got the next index. If it arrived just before that write, it was refused as a parallel call instead.

**Fix.** `calls/receipt` polls the earlier call's socket when the next identical call arrives. A FIN before the response, or a reset after it, takes the answer back, and ends the sandbox's reuse.
A connection whose response announces its end stays open until the client closes it, within the sandbox's limit of descriptors. Each call costs about four `poll`s.

A request that is already closed starts no further identical call either. By reading, a host that resumes after a pause can serve it after its own retry.

A reset proves an unread answer only for some clients, which [an earlier attempt](retry-of-an-sdk-without-an-invocation-id.md) had shown.

| Option | Verdict |
| --- | --- |
| One request ID for all identical calls | Not built. A buyer who takes two seats would pay for one. |
| Every reset takes the answer back | Wrong. botocore returns after the header, so a handler that ignores a large body resets too, and so does any client with `SO_LINGER` 0. Its second call would be lost. |
| **A reset of an SDK that collects the whole body, or of botocore after a single write of at most 4 KiB** | Chosen. Python's first read takes 8 KiB, so it leaves nothing of such a response. |
| Send the body only after `sock_diag` shows that the header was read | Not built. It is exact, but needs a netlink socket in each sandbox's namespace, and polling before every large answer. |

**Open.** botocore blocks in its read, so only an answer that arrives between its timeout and its `close` is unread. Above 4 KiB that still runs the call again. The same window exists for the SDKs of Java and .NET.

**Tests.** `TestRetryAfterAnUnreadAnswerJoinsItsCall`, whose subtest for the open case is an expected failure, `TestRetryThatOverlapsAnUnreadAnswerIsNotRefused` and `TestClosedRequestThatItsRetryHasOvertakenStartsNoCall`.
