# A worker refused `process.execArgv`

**Found by** an independent tester (a model). `new Worker(path, { execArgv: process.execArgv })` threw "invalid execArgv flags", although it works in a plain process.

**Cause.** The platform starts Node.js with options of V8, which a worker does not accept.

**Fix.** The bootstrap removes these options from a worker's list; they apply to the whole process anyway. They stay in `process.execArgv`, from which a forked child gets its heap limits.

**Test.** `TestWorkerAcceptsTheOptionsOfItsProcess` fails without the fix.
