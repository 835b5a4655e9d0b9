# `TCP_USER_TIMEOUT` ends an upload to a server that reads slowly

**Found by** an independent tester (a model) of egress.

**Symptom.** With a `TCP_USER_TIMEOUT` of 5 s, an upload of 6 MiB to a server that reads 200 kB/s without a pause gets `ETIMEDOUT` in 5 of 6 runs, at 8560f91 and at d0caf40.
A plain process failed 0 of 6, and so did a function without the option.

**Cause.** The kernel wakes the write to `outer` in `copyStream` only when a third of its send buffer, of up to 4 MiB, is free.
Until then the relay reads nothing from `inner`, so the sandbox's own socket sees a zero window for longer than its timeout.

**Attempt, not committed.** `TCP_NOTSENT_LOWAT` of 128 KiB on `outer`, which `orphan` raises to `orphanSendBufferBytes`.

- With the limit, the test below failed 0 of 7 runs, against 20 of 20 without it. This supports the inferred cause.
- `TestServerMayPauseForLessThanTheUserTimeout` and `TestUserTimeoutAppliesToAZeroWindow` fail in their set-up: `exceedServerWindow` waits until the host
  has accepted 1 MiB that the server has not read, which the limit prevents. The package's other tests passed in that one run.
- It was not run on the real binaries, and its effect on throughput is unknown. It changes the buffering of every egress connection, and no time was left for an independent test.
- It was rejected later: with less buffering, an upload of 1 MiB to a server that pauses would stay in the sandbox's socket and time out there.

**Fix.** A blocked write of the relay is retried, after 20 ms at first and 1 s at most, so it uses free space without the kernel's wake-up.
That was not enough, because `inner` reopens its window in steps that grow with its receive buffer. That buffer now keeps its initial size.
The longest zero window that the sender saw, with a server on loopback that reads 300 kB/s:

| Receive buffer of `inner`, with retries | Seconds |
| --- | --- |
| Autotuned, up to 4 MiB | 1.0 to 1.3 |
| 1 MiB (a wrong guess, that the step is a 16th of the buffer) | 1.0 to 1.5 |
| 256 KiB | 0.8 |
| **128 KiB** | 0.42 |
| A plain process | 0.45 |

On the real binaries, the tester's two cases failed 9 of 9 uploads before and 0 of 9 after, as in a plain process.

**Cost.** One upload over loopback carries 597 to 675 MiB/s with the fixed buffer and 585 to 742 without (four runs each, on four cores of a shared machine).
The host buffers up to 4 MiB less of an upload, and wakes once a second for each connection that stays blocked.

**Limit.** The window reopens in steps of up to 128 KiB, as for a plain process over loopback, and sometimes takes two at once. At 60 kB/s with a timeout
of 3 s, 11 of 84 uploads of 1 MiB failed before and 8 of 84 after. A plain process failed 18 of 126 with the relay's writes of 16 KiB, and 0 of 84 with 64 KiB.

**Test.** `TestUserTimeoutDoesNotEndAnUploadToAReadingServer` fails without the fix.
