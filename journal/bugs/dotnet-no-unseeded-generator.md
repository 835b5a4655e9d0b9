# A .NET function that creates no unseeded generator had corrupt memory in its copies

Found by a developer (a model) while writing a test for what the [renewal of unused subclasses](dotnet-unused-subclass.md) leaves.

**Symptom.** A function that polls through a blocking socket, and so never starts the thread pool, works in a fresh process. Its copies aborted with
`stack smashing detected` in 29 of 30 runs, and had a segmentation fault in the other. 8b4118d aborts too. Clients on `HttpClient`, such as AWS's, start the thread pool, which creates an unseeded generator.

**Cause.** `findXoshiroStates` starts with `map[uint64]bool{table: true, 0: false}`. If no `XoshiroImpl` has been observed, `table` is 0, and Go assigns the variable key last.
Each zero word before 32 bytes with few zeros then counts as a generator, and every copy overwrites those bytes. A diagnostic build listed dozens of such spans in the C heap.

**Fix.** The key 0 is never a generator's, which only removes writes. No independent tester has checked it.

**Test.** `TestDotnetCopiesRunWithoutAnUnseededGenerator` fails without the fix.

## An unused subclass repeated in such copies

`findUnusedSubclassSeeds` needed the observed `XoshiroImpl` to identify the base class `Random.ImplBase`.

**Fix.** Without that observation, the method table identifies it: a direct subclass of `Object` in `System.Private.CoreLib` with the minimal size, no references, no interfaces and 15 virtual methods.
The assembly and the sizes alone seemed too weak for a write. A program that read the method tables of the 1,631 classes of .NET 10's core library found no other match. Other versions were not run.

**Cost.** Such a deploy scans the heap once more, as other .NET deploys do.

**Test.** `TestDotnetCopiesRenewAnUnusedSubclassWithoutTheThreadPool` is now an ordinary test, and fails without the fix.
