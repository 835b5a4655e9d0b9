# Generators in equal states diverged in a copy

Found by an independent tester (a model) of the clients.

**Symptom.** Two `Random(SEED)` objects with `SEED = time.time_ns()` shuffle parallel lists alike in every fresh process, and differently in every copy.

**Cause.** Each renewed generator got its own seed.

**Fix.** Python's and NumPy's generators are grouped by a hash of their state at the snapshot, and each group gets one seed.

**Tests.** `TestPythonGeneratorsInEqualStatesStayEqualInACopy` and `TestNumpyGeneratorsInEqualStatesStayEqualInACopy` fail without the fix.

**Left.** Generators of one seed at different positions become independent. So do equal ones for a thread that draws [before the main thread has reseeded](draws-before-reseeding.md).
The restore program fills each state of Go, Java and .NET separately, and each Ruby generator seeds itself, so equal generators diverge there; no fix was attempted.
