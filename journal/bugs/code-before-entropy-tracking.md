# Code that ran before the tracking of entropy

**Found by** an independent tester (a model) of the functions. Ten copies returned one `crypto.randomUUID()` when `NODE_OPTIONS`
preloaded a module, one value from a `Random` that `sitecustomize` had created, and one `random.random()` or `Math.random()` in a
`provided` script. The deploy reported nothing.

**Cause.** Tracking and renewal began in the two bootstraps. Preloads run before them, and a script has none. The ES module
exports of `node:crypto` also kept the original functions once anything had imported it.

**Fix.** Python's tracking starts from a `.pth` file, which runs before `sitecustomize` whatever `PYTHONPATH` is. Starting with `-S`
was rejected, because an update runs an older bootstrap under a newer host's command. For Node.js, the host puts `preload.js` first in
`NODE_OPTIONS`, since those preloads precede the command line's. Both do nothing in a subprocess.

In a script, the preload watches the sockets for the first poll. It reports the draws before sending it, and reseeds when the
reply arrives, which is in a copy. A provided Node.js, or Python with `random` loaded, that reaches its snapshot without this
report fails the deploy, and so does a wrapper that puts another preload first.

The first version synchronized the ES module exports again when tracking ended. A second tester showed that this also published the
function's own patches of built-in modules, so that call is gone (`TestNodeSnapshotLeavesNamedImportsUnchanged`).

**Tests.** `TestNodeCopiesRenewWhatPreloadsUsed`, `TestPythonCopiesRenewWhatSitecustomizeCreated`,
`TestProvidedScriptsRenewTheirGenerators` and `TestDeployRefusesAScriptThatBypassesThePreload`. The tester's three cases were rerun and pass.

**Cost.** A `provided` package with its own Node.js or Python needs the managed runtime or `--accept-shared-random`. A version
that an older release bundled gets the fix only from a new deploy.
