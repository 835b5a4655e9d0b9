# `TCP_USER_TIMEOUT` ends an upload to a server that reads slowly

**Status.** Open.

**Found by** an independent tester (a model) of egress.

**Symptom.** With a `TCP_USER_TIMEOUT` of 5 s, an upload of 6 MiB to a server that reads 200 kB/s without a pause gets `ETIMEDOUT` in 5 of 6 runs, at 8560f91 and at d0caf40.
A plain process failed 0 of 6, and so did a function without the option.

**Cause (inferred).** The kernel wakes the write to `outer` in `copyStream` only when a third of its send buffer, of up to 4 MiB, is free.
Until then the relay reads nothing from `inner`, so the sandbox's own socket sees a zero window for longer than its timeout.

**Attempt, not committed.** `TCP_NOTSENT_LOWAT` of 128 KiB on `outer`, which `orphan` raises to `orphanSendBufferBytes`.

- With the limit, the test below failed 0 of 7 runs, against 20 of 20 without it. This supports the inferred cause.
- `TestServerMayPauseForLessThanTheUserTimeout` and `TestUserTimeoutAppliesToAZeroWindow` fail in their set-up: `exceedServerWindow` waits until the host
  has accepted 1 MiB that the server has not read, which the limit prevents. The package's other tests passed in that one run.
- It was not run on the real binaries, and its effect on throughput is unknown. It changes the buffering of every egress connection, and no time was left for an independent test.

**Test.** `TestUserTimeoutDoesNotEndAnUploadToAReadingServer`, an expected failure. It is marked as intermittent, because it depends on buffer sizes and scheduling.
