# `Math.random` repeated in jsdom's windows

**Found by** an independent tester (a model). A context that the handler made with `vm.constants.DONT_CONTEXTIFY`, as jsdom does, gave one value in 10 of 10 copies. A context whose object is a strict `Proxy` threw at its creation.

**Cause.** The bootstrap read `Math` of the context's object, to leave a supplied one alone. That object is now the real global, which always has one.

**Fix.** It reads `Math` inside the context, and replaces `random` if that object is of the context's own realm. A read that throws is repeated before the next script.

**Test.** `TestContextsOfNodeHaveTheirOwnDraws` fails without the fix, and the tester's script passes.
