# Copies of a Java function shared a key after TLS had seeded its algorithm

**Found by** an independent tester (a model) of the clients. With `-Djava.security.egd=file:/dev/./urandom` and an `HttpClient` or a temporary directory, five copies had one key, in mode `full`. So had a `SHA1PRNG` that TLS had used first.

**Cause.** `DRBG` and `SHA1PRNG` read the device once, in a static seeder. If TLS was the caller, that read counted as harmless, and no later draw made a system call.

**Fix.** A seeder's read is never harmless. The buffers of `NativePRNGBlocking` and `NativePRNGNonBlocking` had the same gap, and are now expired like that of `NativePRNG`.

**Cost.** A function with that option and TLS or a temporary file in its initialization gets `exec`, even if it draws nothing itself.

**Tests.** `TestJavaSandboxesDrawAsFreshProcessesDo`: `key_after_sha1_seeding`, `key_after_drbg_seeding` and `key_after_other_device`.
