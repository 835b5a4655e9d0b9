# Each copy derived another key from one password

**Found by** an independent tester (a model) of the clients. A `SHA1PRNG` with `setSeed(password)` gave one key during initialization, and five copies derived five different next keys.

**Cause.** Such a generator was a barrier only until its first output. From then on it looked like one that had seeded itself, and was renewed.

**Fix.** Each `SHA1PRNG` outside `NativePRNG` is compared between two initializations, like a `Random`. A constant one is kept, also before its first output, where it was a barrier. One with a variable seed of the function's is a barrier.
At first it shared one verdict with every `Random`. A second tester (a model) found that a key's derivation beside `new Random()` was then a barrier, so it has its own (`derivation_beside_random`).
The same tester found that one with a variable seed was no longer renewed after its barrier had been accepted. It is again.

**Tests.** `TestJavaSandboxesDrawAsFreshProcessesDo`: `derivation_after_use` and `derivation_from_clock`. `key_derivation` now requires a full snapshot with the same answers.
