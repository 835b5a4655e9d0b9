# An unused subclass of .NET's Random repeated in every copy

Found by an independent tester (a model) of the fix for [generators in equal states](generators-in-equal-states.md).

**Symptom.** With `class U : Random {}` and `static r = new U()`, four copies returned the same `r.Next()`, unless initialization had drawn from it.

**Cause.** A subclass keeps only its seed, and creates its array at the first draw. The capture looked for the array. The corpus missed that, because it calls each handler once during initialization.

**Fix.** Each copy fills the seed unless it is constant. The object must have no array yet, a class of the right size with the same base class as the observed `XoshiroImpl`,
and a `Random` that points back to it. The span includes the 4 bytes of padding, so that equal seeds stay equal.

**Cost.** One more scan of the heap in a .NET deploy.

**Test.** `TestDotnetCopiesRenewAnUnusedSubclassOfRandom` fails without the fix.

At first nothing was written [if no `XoshiroImpl` had been observed](dotnet-no-unseeded-generator.md).

**Small equal seeds** diverged, because a span with fewer than 4 distinct bytes counts as uninitialized. The capture now writes four distinct bytes to the padding, which each copy overwrites anyway.
`TestDotnetUnusedSubclassesWithOneSmallSeedStayEqualInACopy` is now an ordinary test, and fails without that.
