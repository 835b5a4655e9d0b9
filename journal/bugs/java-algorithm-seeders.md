# A `RandomGenerator` that a Java handler created repeated

**Found by** an independent tester (a model) of the clients: after one `RandomGenerator.getDefault()` during initialization, a new one in the handler gave one value in ten copies.

**Cause.** Each algorithm seeds new instances from a static `AtomicLong` of its own class. Only that of `SplittableRandom` was renewed.

**Fix.** The same rule covers every loaded class of `jdk/random` and `jdk/internal/random`. It costs 8 random bytes for each.
An instance that initialization keeps still repeats, as the deploy says: each algorithm mixes its seed differently, so a constant one is not recognized.

**Test.** `TestJavaCopiesRenewTheSeedersOfRandomGenerator` fails without the fix, and passes on Java 17 and 25. The tester's case was rerun.
