# The retry of an SDK without an invocation ID ran the callee twice

**Status.** Fixed for that SDK, and open for clients that may ignore an answer.

**Found by** an independent tester (a model) of the clients.

**Symptom.** A handler makes one call with `aws-sdk` 2.1693.0 and a timeout of 1.5 s, and computes for 2 s meanwhile. 40 orders made 80 payments, each under its own
`aws_request_id`. With pauses of a host instead, they made 49.

**Cause.** That SDK sends no `amz-sdk-invocation-id`. A series counted an answer once it was written, so the retry of a client that had not read it got the next index.

**Fix.** A connection carries one call, and the client's kernel resets it if it is closed with unread bytes or gets bytes afterwards. For a call from that SDK or Go's v1,
`connreset.Watcher` keeps the socket after the response, and the next identical call polls it. After a reset that call takes the earlier index. No ID's derivation changes.
Both of the tester's cases now make 40 payments.

| Option | Verdict |
| --- | --- |
| Refuse every second identical call without an ID | Not built. It breaks polling with every plain HTTP client. |
| Take a reset for a retry with every SDK | Built and removed. botocore streams `Payload`, so a handler that ignores a large one would silently lose its second call. |
| Watch every client, and refuse where a reset or its absence proves nothing | Built and removed. An independent tester (a model) of the fix made ten identical calls that read only the status. With results of 20 kB nine were refused, and from 1 MB all got 200 while one ran, because the host's failed write counted as a lost answer. It also refused every poll loop of Go's SDK v1. |
| Always wait for the end of the earlier response | Built and removed. A handler that reads a large answer after its next call would deadlock. |
| Keep the connection's goroutine until the client closes | Not built. Clients that leave connections open would reach the sandbox's limit. |

**Cost.** A call from those SDKs takes a duplicated descriptor, and a run keeps up to 256 after their answers.

**Open.** The retry of any other client without an ID looks like a deliberate call after an ignored answer, and so does one of Go's v1 whose timeout expires after its transport has read the answer.
`TestRetryOfAPlainClientGetsTheUnreadAnswer` is an expected failure.

**Tests.** `TestRetryOfAnSDKWithoutAnInvocationIDJoinsItsCall`, `TestIdenticalCallsThatReadOnlyTheStatusAllRun`, `TestLargeAnswerCanBeReadAfterTheNextIdenticalCall` and `internal/host/calls/unreadanswers_test.go`.
