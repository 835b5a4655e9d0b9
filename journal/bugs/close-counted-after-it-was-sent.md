# A thawed sandbox reused a connection that its server had closed

After a short freeze, the host waits for a sandbox to process its input only if the count of inputs has changed. The relay counted bytes before
and after a write, but a FIN or a reset only afterwards. On a busy machine the relay's goroutine could be descheduled in between, so an invocation
arrived with the FIN in the sandbox's socket and the count unchanged. Go's `net/http` then sent a POST on the dead connection and got `EOF`.

`TestConnectionsThatClosedWhileACopyDidNotRunAreNotReused` failed once in CI, and in 10 of 360 runs with six copies of it on four cores. With both
also counted beforehand, it failed in 0 of 240. `TestEndOfAConnectionIsCountedBeforeItIsSent` pins the order.

A second reader (a model) found a narrower window, for bytes too, and did not reproduce it. The relay must be descheduled between its first count and the send for a whole freeze,
and again between the send and its second count until the next thaw. A count of sends in progress would close it.
