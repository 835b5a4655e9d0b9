# A .NET function that creates no unseeded generator had corrupt memory in its copies

Found by a developer (a model) while writing a test for what the [renewal of unused subclasses](dotnet-unused-subclass.md) leaves.

**Symptom.** A function that polls through a blocking socket, and so never starts the thread pool, works in a fresh process. Its copies aborted with
`stack smashing detected` in 29 of 30 runs, and had a segmentation fault in the other. 8b4118d aborts too. Clients on `HttpClient`, such as AWS's, start the thread pool, which creates an unseeded generator.

**Cause.** `findXoshiroStates` starts with `map[uint64]bool{table: true, 0: false}`. If no `XoshiroImpl` has been observed, `table` is 0, and Go assigns the variable key last.
Each zero word before 32 bytes with few zeros then counts as a generator, and every copy overwrites those bytes. A diagnostic build listed dozens of such spans in the C heap.

**Fix.** The key 0 is never a generator's, which only removes writes. No independent tester has checked it.

**Open.** Such copies return the same value from an unused subclass of `Random`,
because `findUnusedSubclassSeeds` needs the observed `XoshiroImpl` to identify the class. It could use the module of the method table instead, as `isActivityGeneratorTable` does.

**Tests.** `TestDotnetCopiesRunWithoutAnUnseededGenerator` fails without the fix. `TestDotnetCopiesRenewAnUnusedSubclassWithoutTheThreadPool` is the expected failure, for which no fix was attempted.
