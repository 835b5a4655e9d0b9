# A drawing function that a listed library called back was harmless

Found by an independent tester (a model). With `useFactory: randomUUID`, the nearest frame was in NestJS, all of which was listed, and ten copies had one ID. joblib had the same fault.

**Fix.** A listed path matches only a call that names a drawing function. See [classified-draws](../classified-draws.md).

**Test.** `TestDrawingFunctionThatAListedLibraryCallsBackIsABarrier`.
