# The reset of a freed Ruby generator can still zero a string's last byte

Found by an independent tester (a model) of the fix for [freed generators](ruby-freed-generators.md).

**Symptom.** On Ruby 3.1, 15 and 16 of about 21,300 strings ended in NUL in every copy of two deploys, and none at the end of initialization. 8b4118d had 8, and Ruby 3.4 none in 4 deploys.
The program reads its own memory to select each string's length and last byte. Without that, 8 deploys showed nothing. Neither did a constant seed, or strings 9 bytes shorter.

**Cause** (from reading, not traced). `isTwisterState` assumes that a string overwrites the state's first words. If the freed chunk is split, they stay in the unused capacity of one allocation,
and the string of the next allocation ends in the first byte of the stale `next`.

**Fix.** Generators are found through their owners: a `T_DATA` object whose type is `random/MT`, or the static key of Ractor-local storage that caches the main Ractor's default generator.
The collector changes an object's flags when it frees the data. A first version looked for the name `random`, which is the base type since Ruby 3.0, and found no object.

**Left** (from reading). Another Ractor's default generator is owned by a hash table entry, which survives `free`. It gets the old reset, but only if such an entry points to it.
`TestRubyRenewalKeepsAStringInTheGeneratorOfAnEndedRactor`, an expected failure, shows that on a constructed image. Three snapshots of the tester's program after 2,000 ended Ractors did not.
Without the reset, a live Ractor's `rand` would repeat, and [filling the state](ruby-thread-drawing-during-snapshot.md) overwrites more.

**Tests.** `TestRubyCopiesKeepStringsInTheSplitMemoryOfFreedGenerators`, whose failure without the fix depends on the heap's layout, and `TestRubyCopiesRenewTheDefaultGeneratorOfAnotherRactor`.
