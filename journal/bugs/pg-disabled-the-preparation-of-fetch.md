# `require("pg")` turned off the preparation of `fetch`

Found by an independent tester (a model). A copy's first request took 25 times the CPU. `pg` loads `fetch`, and the bootstrap took any installed dispatcher for the function's own.

**Fix.** The prepared requests have a private dispatcher.

**Test.** `TestFetchIsPreparedAfterALibraryHasLoadedIt`.
