# Generators that repeated in every copy although the deploy passed

**Found by** an earlier review, and shown by an independent tester (a model) of the functions: one value in ten copies for Java, SQLite,
Go, a worker's pool and a short seed. **Cause:** no tracker knew these generators.

| Generator | Now | Test |
| --- | --- | --- |
| Java's `Random` | Found in the heap, and renewed unless [its seed is constant](initialization-ran-twice.md) | `TestLibrariesDrawUniqueValues/java` |
| `ThreadLocalRandom` | The seed in each running thread and the seeder of new ones are renewed. The class's own static fields give the offset. | The same |
| `SplittableRandom` | As `Random`, and the seeder of new instances | The same |
| .NET's `Random` without a seed | The constructor's stack shows the class when it reads its seed. Every instance is renewed. | `TestLibrariesDrawUniqueValues/dotnet` |
| SQLite's `randomblob` | Found in a library's static data as a ChaCha20 state that is followed by its own block | `TestCopiesRenewSQLitesGenerator` |
| Go's `NewPCG` | Found through interface values. Renewed if a package variable refers to it and it differs, or if running it backward reaches a reading of the clock. | `TestCopiesRenewSeedsOfUnknownOrigin` |
| An unused `NewPCG` from the clock, elsewhere | Refused: it looks like a timestamp in a freed generator's memory, which must not be overwritten. | `TestGoDeployRefusesAClockSeededPCGThatMayBeFreed` |
| A pool in a Node.js worker | Refused: a worker may resume anywhere, so no callback could renew it in time. | `TestDeployRefusesAPoolInALiveNodeWorker` |
| A function's own generator with a short seed | Open | `TestCopiesRenewAGeneratorThatLooksLikeAKey` |
| .NET's `Random` with a seed, and its subclasses | Found by its two indexes, which are 21 apart, next to an `int[56]`. It is run backward, and renewed unless it reaches the first state of a [constant seed](initialization-ran-twice.md). | `TestDotnetCopiesRenewARandomWithAClockSeed`, `TestDotnetMatchesFresh` |
| A subclass of Java's `Random` | As `Random`. Only the first `AtomicLong` counts, because a subclass's field can lie in the padding. | `TestJavaCopiesRenewASubclassOfRandom` |
| The value that `nextGaussian` has cached | Dropped in each renewed `Random` and each `SecureRandom` | `TestJavaCopiesDropACachedGaussian` |
| A used `NewPCG` elsewhere | Renewed if running it backward reaches a constant in one word, which shows that the memory still holds the generator | `TestGoCopiesRenewAUsedPCGOutsideAPackageVariable` |
| A native draw after 1,024 of Python's own | Found: during initialization, `os.urandom` makes the system call itself, so it no longer uses up the breakpoint's hits. | `TestDeployFindsANativeGeneratorAfterManyDraws` |
| A native draw after 1,024 by native code | [Found](generators-after-many-draws.md) | `TestDeployFindsANativeGeneratorAfterManyDrawsByNativeCode` |

The rows from .NET's seeded `Random` to Python's own draws were expected failures at first, and their tests fail without the fix. Those for Java and .NET also pass on Java 25 and .NET 8.
.NET's state needs 31 random bits in each element, and a copy can only fill whole bytes. Filling three would leave `Next(100)` equal for the first 55 draws. With four, a step still
gives a valid result unless its difference is exactly -2^31, which about one copy in 10^8 meets. The restore program has room for about 26,000 spans, so over 25,000 generators are
now refused by name, in place of an error about mappings (`TestDeployRefusesMoreJavaGeneratorsThanACopyCanRenew`).

Refusing .NET's 32-byte read of `/dev/urandom` was considered, but its thread pool is expected to create such generators in every
application. A check that a `SplittableRandom` has padding after its header failed on Java 17. The first search for `ThreadLocalRandom`'s
offsets expected two adjacent ints after the seed, and chose another field on Java 25; it now takes the first three offsets.

**Why a short seed stays open.** `HMAC(secret, counter)` with 32 random bytes is a generator of codes. It is also a signer of
numbered messages, whose key initialization may have registered elsewhere. The code, the draws and the memory are the same, so renewal
breaks the second program, and a refusal hits every session secret: 13 of 24 ordinary applications in
[refusing-random-state.md](../refusing-random-state.md). The deploy lists the call site.
The same holds for a seed from the clock (`TestCopiesRenewAnOwnGeneratorWithAClockSeed`, an expected failure): a number that is computed from the time is a generator's state in one program, and a start time that must stay in another.

The tester's cases were rerun: three are renewed, the worker's pool is refused, and the short seed still repeats.

**False alarms.** Eleven applications were deployed before and after these changes and those to seeds and preloads: Express with sessions, Fastify,
pino with a transport, Mongoose, AWS SDK 3, Piscina, OpenTelemetry as a preload, NumPy, Faker, Sentry, and Jinja with PyJWT and cryptography.
None was refused, and the four in Python initialized once. Three had a listed call site before and four after, because the preload's draws are now seen.
`test/corpus` has the same five accepted call sites.

**Cost.** A deploy reads each library's static data once more. A constant seed of .NET's `Random` that is no literal or setting is now renewed and named.
