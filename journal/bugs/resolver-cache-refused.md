# A Node.js with a shared c-ares could not deploy a function that resolves names

**Found by** an independent tester (a model) of the clients: with conda-forge's Node.js, `require("dns")` or a `listen` failed the deploy with
`Sandbox.SharedRandomState`.

**Cause.** That build of c-ares reads 256 bytes for its query IDs from a `/dev/urandom` that it keeps open, which looks like a buffered reader.

**Fix.** A read with `libcares.so` on its stack is no pool of the function's. No server answers DNS queries in a sandbox, so equal IDs do no harm.
`TestNode24CopiesRenewEveryUUIDFunction` creates a resolver. A build that links c-ares statically and reads the device, as conda-forge's
Node.js 18 does, still needs `--accept-shared-random`.
