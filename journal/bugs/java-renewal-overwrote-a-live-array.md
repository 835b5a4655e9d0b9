# A copy of a Java function overwrote a live array with random bytes

**Found by** an independent tester (a model) of the clients. After TLS connections during initialization, one of 640,000 strings of 20 characters was random in each copy. Most other deploys of that program got a false barrier.

**Cause.** The scan for generators also found the old copy of the `SHA1PRNG` inside `NativePRNG`, which a young collection had left in a survivor space. One of its references pointed into eden,
where the function had since put an array of the same length. Two arrays of the right length were taken for proof.

**Fix.** The scan skips objects whose header has the forwarding bits, for every kind of generator. The one inside `NativePRNG` is identified through its static owner. Any other `SecureRandom` is written only
if the deployer has accepted a barrier: that of [its algorithm's seeder](java-seeder-hid-later-draws.md), or of its own variable seed.

**Test.** `TestJavaCopyWritesNothingThroughAMovedGenerator` fails without the fix.

**Left, by reading.** An object that was dead at a collection has no forwarding bits. That matters for a `SecureRandom` only after an accepted draw. A dead `Random` must point at an `AtomicLong` with a value of 33 to 48 bits
that is no timestamp. Exact liveness needs each collector's spaces, and a walk of their objects. That was not built.
