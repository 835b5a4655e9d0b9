# The renewal corrupted malloc's heap if Ruby's collector was freeing a generator

Found by an independent tester (a model) of the fix for [split freed generators](ruby-split-freed-generators.md), which introduced it.

**Symptom.** With a thread that discards `R.dup` in a loop, 3 of 93 deploys aborted with `free(): corrupted unsorted chunks` or a similar message, and 0 of 94 before that fix.

**Cause** (from reading, not traced). The collector calls `free` first and clears the owner's flags later. Between the two, the owner points to a free chunk,
whose `fd` was read as an unknown seed. The renewal then overwrote the chunk's links.

**Fix.** `isFreedRubyGenerator` skips an object whose seed is neither a Fixnum nor a Bignum, or is a mangled tcache link, or whose state starts with a link or NULL.
Checking only the seed was rejected, because a thread can also be stopped between the stores of `free`. Requiring `isTwisterState` was rejected, because it fails during a live generator's twist.
A live state is skipped only if one of three random 64-bit words is 0 or a mapped address.

**Left** (from reading, never seen). A chunk that `free` has merged into its predecessor holds no links, so it is still filled, which changes only free memory.
That would do harm only if a thread without the global lock allocated it before the collector's next few instructions, and left or stored something that passes these checks.

**Cost.** Up to 6 more reads for each `Random` object at the deploy.

**Test.** `TestRubyRenewalSkipsAGeneratorThatIsBeingFreed`, on a constructed image.
