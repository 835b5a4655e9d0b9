# A handler's own error ran until its attempts were used up

**Found by** an independent tester (a model) of the sandboxes, in [the fix for short pauses](errors-after-a-host-pause.md).

**How it showed.** A handler closed an HTTP 402 response unread and raised, on a host that was stopped for 70 ms of each 100. Of 40 IDs, 23 ran more than once,
and 2 ended as `Platform.AttemptsExhausted`.

**Cause.** Any close with unread bytes resets the connection, as giving up on it does. That evidence was taken for proof, and so applied on every attempt.

**Fix.** It has the bound of every other suspicion: from the fifth attempt on, the error is saved.

**Test.** `TestErrorAfterADelayedConnectionIsSavedOnlyIfItRecurs` fails without it. It replaces a test that required the opposite of attempts 5 and 6. In the tester's case all 40 IDs now save their own error, but it still reports the 25 that ran again.

**Cost.** Such a handler can still run five times on a host that stalls, and a timeout that five pauses in a row have caused is saved.
