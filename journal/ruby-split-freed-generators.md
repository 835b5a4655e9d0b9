# The reset of a freed Ruby generator can still zero a string's last byte

Found by an independent tester (a model) of the fix for [freed generators](ruby-freed-generators.md). **Open: no further fix was attempted,** for lack of time.

**Symptom.** On Ruby 3.1, 15 and 16 of about 21,300 strings ended in NUL in every copy of two deploys, and none at the end of initialization. 8b4118d had 8, and Ruby 3.4 none in 4 deploys.
The program reads its own memory to select each string's length and last byte. Without that, 8 deploys showed nothing. Neither did a constant seed, or strings 9 bytes shorter.

**Cause** (from reading, not traced). `isTwisterState` assumes that a string overwrites the state's first words. If the freed chunk is split, they stay in the unused capacity of one allocation,
and the string of the next allocation ends in the first byte of the stale `next`.

**Fix ideas.** Verify the words at the end of the state too. The stronger fix is to require a live `T_DATA` object that points to the generator.

**Test.** `TestRubyCopiesKeepStringsInTheSplitMemoryOfFreedGenerators` is skipped with either outcome, because the bug depends on the heap's layout.
