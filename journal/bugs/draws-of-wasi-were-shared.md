# A WebAssembly module's seed from WASI was shared

Found by an independent tester (a model). The host left all draws of Node.js to the bootstrap, which does not wrap `random_get`. RSA padding and randomized signatures were shared for the same reason.

**Fix.** The host keeps each draw that the bootstrap has not marked. See [classified-draws](../classified-draws.md).

**Test.** `TestNativeDrawThatNoWrapperAnnouncesIsABarrier`.
