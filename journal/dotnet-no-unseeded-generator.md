# A .NET function that creates no unseeded generator has corrupt memory in its copies

Found by a developer (a model) while writing a test for what the [renewal of unused subclasses](dotnet-unused-subclass.md) leaves.
**Open: no fix has been applied.** One was tried for the corruption, and there was no time to have it tested independently. None was attempted for the subclass.

**Symptom.** A function that polls through a blocking socket, and so never starts the thread pool, works in a fresh process. Its copies aborted with
`stack smashing detected` in 29 of 30 runs, and had a segmentation fault in the other. 8b4118d aborts too. Clients on `HttpClient`, such as AWS's, start the thread pool, which creates an unseeded generator.

**Cause.** `findXoshiroStates` starts with `map[uint64]bool{table: true, 0: false}`. If no `XoshiroImpl` has been observed, `table` is 0, and Go assigns the variable key last.
Each zero word before 32 bytes with few zeros then counts as a generator, and every copy overwrites those bytes. A diagnostic build listed dozens of such spans in the C heap.

**Fix ideas.** With `table: table != 0`, the copies answered in 3 of 3 runs. They then return the same value from an unused subclass of `Random`,
because `findUnusedSubclassSeeds` needs the observed `XoshiroImpl` to identify the class. It could use the module of the method table instead, as `isActivityGeneratorTable` does.

**Test.** `TestDotnetCopiesRenewAnUnusedSubclassWithoutTheThreadPool` is expected to fail, by the crash or by the repeated value. It is skipped with any outcome, because the effect of the corruption varies.
