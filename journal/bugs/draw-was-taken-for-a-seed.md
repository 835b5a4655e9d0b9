# A Go draw before `NewSource` was taken for its seed

**Found by** an independent tester (a model) of the clients. With `id := rand.Int63()` and then `rand.NewSource(202701101200)`, ten copies had one ID and ten sequences, where fresh processes have ten and one.

**Cause.** The result of a top-level draw is not visible to the tracker, so one within 96 bytes of code before the call counts as its argument.

**Fix.** The guess now causes a second initialization. A seed that recurs was not drawn, so the draw is a barrier.

**Cost.** A function with `NewSource(rand.Int63())` initializes twice at its deploy. Deleting the guess would have cost it the snapshot.

**Test.** `TestGoSandboxesDrawAsFreshProcessesDo/draw_before_seed`.

**Open.** A drawn seed that the function also keeps as a number is the same in every copy: `TestDrawnSeedThatTheFunctionKeepsIsNotShared` is the expected failure. The tracker sees the same calls as when the number
is only a seed, and stale stack frames hold it in both cases. A barrier for both would end the renewal of every `NewSource` with a drawn seed. By reading, the same holds for a draw just before a seed that varies for another reason than the clock or a draw.
