# The retry of an SDK without an invocation ID ran the callee twice

**Status.** Fixed.

**Found by** an independent tester (a model) of the clients.

**Symptom.** A handler makes one call with `aws-sdk` 2.1693.0 and a timeout of 1.5 s, and computes for 2 s meanwhile. 40 orders made 80 payments, each under its own
`aws_request_id`. With pauses of a host instead, they made 49.

**Cause.** That SDK sends no `amz-sdk-invocation-id`. A series counted an answer once it was written, so the retry of a client that had not read it got the next index.

**Fix.** A connection carries one call, and the client's kernel resets it if it is closed with unread bytes or gets bytes afterwards. For a call without an ID,
`connreset.Watcher` keeps the socket after the response, and the next identical call polls it. After a reset that call takes the earlier index. Where a reset or its
absence proves nothing, the call is refused: [checkout.md](../docs/checkout.md#clients-without-an-invocation-id) has the table. No ID's derivation changes.
Both of the tester's cases now make 40 payments.

| Option | Verdict |
| --- | --- |
| Refuse every second identical call without an ID | Not built. It breaks polling with every plain HTTP client. |
| Take a reset for a retry with every SDK | Built and removed. botocore streams `Payload`, so a handler that ignores a large one would silently lose its second call. |
| Always wait for the end of the earlier response | Built and removed. A handler that reads a large answer after its next call would deadlock. |
| Keep the connection's goroutine until the client closes | Not built. Clients that leave connections open would reach the sandbox's limit. |

**Cost.** A call without an ID takes a duplicated descriptor, and a run keeps up to 256 after their answers. Two kinds of second identical call after a success are now refused
although they may be meant: any by Go's SDK v1, whose transport reads in another goroutine, and one by a plain client or old botocore that has closed the first answer half read.
Any other client that reads an answer from its socket, discards it and calls again without an ID makes a new call. The host cannot tell that from a deliberate one.

**Tests.** `TestRetryOfAnSDKWithoutAnInvocationIDJoinsItsCall`, `TestLargeAnswerCanBeReadAfterTheNextIdenticalCall` and `internal/host/calls/unreadanswers_test.go`.
