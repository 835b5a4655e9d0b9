# `require("node:dns")` failed a deploy on some builds of Node.js

**Found by** an independent tester (a model) of the clients, with conda-forge's Node.js 18, 20 and 22, and so with `pg`: "an open file with a buffer of 256 random bytes".

**Cause.** The read by c-ares, which keeps IDs for DNS queries, was recognized only in `libcares.so`. These builds link it into `libnode.so`.

**Fix.** A function named `ares_*` of Node.js on the stack counts too. The symbols are read once, and only after such a read.

**Test.** `TestDeployAcceptsTheResolverOfEachNodeVersion` fails without the fix, and checks that the function's own buffer is still refused. The tester's case was rerun.
