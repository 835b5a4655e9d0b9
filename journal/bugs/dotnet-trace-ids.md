# .NET's trace and span IDs repeated

**Found by** an independent tester (a model) of the clients: after any `Activity` during initialization, ten copies gave one trace ID.

**Cause.** `System.Diagnostics.DiagnosticSource` has a xoshiro generator of its own in each thread, seeded from two GUIDs.

**Fix.** The scan for `Random`'s states also accepts a class of that assembly with 32 bytes and no references. The shape alone is not enough,
because a program's class with two `Guid` fields has it too. Every .NET deploy now scans the heap.

**Test.** `TestDotnetCopiesRenewTraceIDs` fails without the fix, and passes on .NET 8 and 10. The tester's case was rerun.
Its first version passed without the fix, because its handler did not stay on one thread.
