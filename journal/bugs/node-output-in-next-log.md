# Node.js output went into a later invocation's log

**Found by** an independent tester (a model) of the functions. The end of a 300 kB `console.log` appeared in a later invocation's log in 10
of 10 rounds, and `fs.writeSync(1, …)` of 1 MB saved `EAGAIN` as the function's error.

**Cause.** Descriptors 1 and 2 share one open file. The bootstrap made `process.stdout` blocking, and the first use of
`process.stderr`, by `fetch`'s library, set `O_NONBLOCK` again. Node.js then queued what the pipe did not take.

**Fix.** The bootstrap opens both streams and makes them blocking. `TestNodeOutputEndsInItsOwnInvocationsLog` shows it, and both of the
tester's cases were rerun and pass. A handler now waits while the host reads a large output, as was intended.
