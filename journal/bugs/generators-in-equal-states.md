# Generators in equal states diverged in a copy

Found by an independent tester (a model) of the clients.

**Symptom.** Two `Random(SEED)` objects with `SEED = time.time_ns()` shuffle parallel lists alike in every fresh process, and differently in every copy.

**Cause.** Each renewed generator got its own seed.

**Fix.** Python's and NumPy's generators are grouped by a hash of their state at the snapshot, and each group gets one seed. For Go, Java and .NET, which had the same fault,
the capture compares the states that a copy fills, and the restore program copies the first over the equal ones. That also keeps Python's equal for [an early thread](draws-before-reseeding.md).
States of fewer than 6 bytes, or with fewer than 4 distinct ones, are left out: the unused seeds of Java's threads are all 0, and must not become one seed.

**Cost.** A new optional field in the description, which an older host ignores, and four system calls for each copied page, for about 1,024 pages at most.

**Tests.** `TestPythonGeneratorsInEqualStatesStayEqualInACopy`, its variants for NumPy and Go, and `TestGeneratorsInEqualStatesStayEqualInEachRuntime` fail without the fix.

**Left.** Generators of one seed at different positions become independent. In Ruby the same fix [corrupted strings](ruby-freed-generators.md) and was undone,
until generators were [found through their owners](ruby-split-freed-generators.md). An independent tester (a model) of the fix found two more cases.

**The bytes that Go's `Rand.Read` has left over** were not copied if there were fewer than 6. Lowering that bound would join unrelated generators whose one byte is equal by chance.
The capture now replaces them with 6 bytes of a digest that includes the source's state; `Read` ignores those beyond its count. `TestGoBytesLeftOverFromReadStayEqualInACopy`, now an ordinary test,
and `TestGoCopiesRenewEachCountOfLeftoverBytes` fail without that. It costs one digest of 5 KB for each such generator at the deploy.

**The limit of 1,024 pages** is open (`TestManyGeneratorsWithOneSeedStayEqualInACopy`, an expected failure in four runtimes). Garbage counts toward it, so a live pair diverged in Java and .NET after 3,000 discarded generators of one seed.
In an attempt without the limit, 2,000 generators stayed equal in Go, Ruby and .NET, but 8,000 in Java failed the deploy: the restore program had 2.7 MB, and has room for 1.7 MB.
A higher limit or fewer calls for each copy would only move the bound. Removing it takes a restore program that reads its spans from a file, which was not built.
