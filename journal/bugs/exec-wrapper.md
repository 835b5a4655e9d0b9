# AWS_LAMBDA_EXEC_WRAPPER was ignored

Found by an independent tester (a model) of functions. Nothing read the variable, so a function ran without its wrapper and without
a message.

**Fix.** For Python and Node.js the wrapper is started with the interpreter's command as its arguments. A missing one fails the
deploy with its path. `TestExecWrapperStartsTheInterpreter` fails without it, and the tester's case passes. **Cost.** A function
that still names a wrapper of a Lambda layer no longer deploys.
