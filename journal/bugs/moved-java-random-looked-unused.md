# A value of Java's `new Random()` was shared after a collection

**Found by** an independent tester (a model) of the clients. A field `new Random()`, some data, and then `nextLong()` gave every copy one worker ID, in mode `full`.

**Cause.** A generator counts as unused if the heap has its first state. The old copy that a collection had left behind had that state.

**Fix.** [The scan skips such copies](java-renewal-overwrote-a-live-array.md).

**Test.** `TestDrawFromAMovedJavaRandomIsABarrier` fails without the fix.
