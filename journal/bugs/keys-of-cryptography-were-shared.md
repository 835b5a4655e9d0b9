# Every copy had the same key from `AESGCM.generate_key`

Found by an independent tester (a model). Ten copies had one key, with `full` and no barrier. The host saw the draw and discarded it, since it expected the bootstrap to report all draws of that library. The bootstrap wrapped only some of its functions.

**Fix.** The host keeps each draw that the bootstrap has not marked. See [classified-draws](../classified-draws.md).

**Test.** `TestNativeDrawThatNoWrapperAnnouncesIsABarrier` and the application `python/cryptography_keys`.
