# A handler's retry charged again if its answer was written but not read

**Status.** Fixed.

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
| Otherwise send a first part alone, and the rest once `sock_diag` shows that it was read | Added later, and since replaced. Until the rest is sent, a reset proves that the client has used nothing. |

**The second fix.** With the first, botocore still ran a call again if an answer of over 4 KiB arrived between its timeout and its `close`, and other SDKs did at any size. The first part is 4 KiB for botocore, and one byte for any other
client that sends `amz-sdk-invocation-id`, because Apache's client resets connections whose answers it has read. The feared netlink socket for each sandbox was not needed: the relay already queried `sock_diag` from a thread that enters the namespace.
Such an answer waits for the client's first read, which the host polls for from 50 µs on. `/proc/net/tcp` took 45 ms for each read on a machine with many sockets. A kernel without `tcp_diag` keeps the earlier behavior.
**A regression of that fix.** An independent tester (a model) paused hosts for 0.6 s. botocore had read the first part, timed out on the rest and closed with nothing unread: 29 of 8,475 steps ran twice, against 7 of 8,425 before.
A close while the rest is held back now takes the answer back, if the kernel dates it over 0.25 s after the host's last check. A handler that wants only the status closes at once. One that is that slow during such a pause has its next identical call joined.
A timeout later in a long body still counted as a read answer.

**What that left.** At fc021a62, on busy cores, the tester's script ran 2 of 9,925 steps under two IDs in 50 pauses. By reading, the pause began between the last check and the write of the rest, or the rest arrived between the timeout and the close.
No number of parts removes that. If the part that completes the head fits into the client's buffer, a timeout after it looks like a reader of the status. If it does not fit, a timeout before it does.

**The present design** asks the kernel. Linux multicasts a report on each TCP socket that it destroys, with the bytes received and the bytes unread, so the host knows where the client has stopped. A read times out only on an empty socket,
which is at the end of one of the host's writes, whatever arrives afterwards. Every write but the last has 256 KiB, so a reader of the status stops inside one. The answer is taken back if the position is the end of a write other than the last, or zero.
That replaces the first part and the polling, and covers a timeout anywhere in the body, also while the host waits for a store.

| Option | Verdict |
| --- | --- |
| Write the whole answer at once | A pause cannot split it, but a reset stays ambiguous, and 255 open calls could hold 6 MB each. |
| Take the answer back after any gap of 0.1 s between writes | Another threshold. A reader of the status would lose its next call on a busy host. |
| Restart the run in that case | Never wrong by itself, but a call in the handler's `except` block would make the rerun diverge. |
| **The report on the destroyed socket** | Chosen. |

With the tester's script on two shared cores, the previous code had 113 timeouts in a body and this one none, because 20 kB now leave in one write. Neither ran a step twice, in 6,525 and 7,525 steps, so that run does not show the remainder. The tests below do not depend on a pause.

**Cost and limits.** An answer of over 4 KiB to botocore, or any to an SDK other than the three known ones, holds a netlink socket until its connection's next request or end. It no longer waits for a poll. A long answer is copied once more.
A client that stops by itself exactly at the end of a write, [after which the host stalls for 0.1 s](prefix-reader-lost-a-call.md), looks like one that has timed out, so the next identical call of either restarts its run. Without `tcp_diag`, such a reset costs 2 s and counts as a read.
The SDKs of Java and .NET were imitated by their headers and their reset, and not run.

**Tests.** `TestAnswerIsUnreadIfItsClientTimesOutInTheBody`, `TestAnswerIsUnreadIfItArrivesBetweenATimeoutAndTheClose`, `TestAnswerCountsIfItsClientHasReadAllOrStoppedByItself`, `TestRetryAfterAnUnreadAnswerJoinsItsCall`,
`TestRetryThatOverlapsAnUnreadAnswerIsNotRefused` and `TestClosedRequestThatItsRetryHasOvertakenStartsNoCall`.
