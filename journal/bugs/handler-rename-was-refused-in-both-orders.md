# The rename of a handler's module was refused in both orders

Found by an independent tester (a model) of the clients. OpenTofu changes the handler and the code in two calls, and the first one failed whichever it was.

**Cause.** Each call builds a version that must initialize. Lambda initializes nothing at an update, and so serves errors between the two calls.

**Fix.** The refusal names the remedies: a package with both handlers, or one `burst deploy`. The call is still refused. A pending configuration would acknowledge an update that is not in effect,
and accepting a version that cannot initialize would fail every invocation until the second call.

**Test.** `TestRenameOfAHandlerGetsARemedyThatWorks`. The tester's script expects the rename itself to succeed, and still fails. A copy of it that follows the remedy passes.
