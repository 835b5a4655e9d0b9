# Generators in equal states diverged in a copy

Found by an independent tester (a model) of the clients.

**Symptom.** Two `Random(SEED)` objects with `SEED = time.time_ns()` shuffle parallel lists alike in every fresh process, and differently in every copy.

**Cause.** Each renewed generator got its own seed.

**Fix.** Python's and NumPy's generators are grouped by a hash of their state at the snapshot, and each group gets one seed. For Go, Java, .NET and Ruby, which had the same fault,
the capture compares the states that a copy fills, and the restore program copies the first over the equal ones. That also keeps Python's equal for [an early thread](draws-before-reseeding.md).
States of fewer than 6 bytes, or with fewer than 4 distinct ones, are left out: the unused seeds of Java's threads are all 0, and must not become one seed.

**Cost.** A new optional field in the description, which an older host ignores, and four system calls for each copied page, for about 1,024 pages at most.

**Tests.** `TestPythonGeneratorsInEqualStatesStayEqualInACopy`, its variants for NumPy and Go, and `TestGeneratorsInEqualStatesStayEqualInEachRuntime` fail without the fix.

**Left.** Generators of one seed at different positions become independent.
