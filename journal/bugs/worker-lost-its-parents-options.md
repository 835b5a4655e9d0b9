# A worker of initialization lost Node.js's options

**Found by** an independent tester (a model). With `--conditions=production --require ./setup.js`, a server's worker silently resolved other imports, and ran no preload.

**Cause.** The bootstrap gave each such worker an `execArgv` with its own preload, and a worker that has one inherits nothing.

**Fix.** A worker without `execArgv` keeps none, and inherits the preload with the other options. One with its own `env` gets the preload in that `NODE_OPTIONS`.

**Test.** `TestWorkersOfInitializationInheritOptionsAndAreRenewed` compares four kinds of worker with a plain process, and fails without the fix. The tester's script passes.
