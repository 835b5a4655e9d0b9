# Copies of a Ruby function overwrote live strings

Found by an independent tester (a model) of the fix for [generators in equal states](generators-in-equal-states.md), before any release.

**Symptom.** After initialization had discarded 1,000 `Random.new(42)` and built 1,000 equal strings, about 100 of them held random bytes in every copy.

**Cause.** The capture recognizes a generator by `next` and `left`, which survive `free` in the unused capacity of the next allocation. That fix had each copy fill the 2,496 bytes before
them if two matches had equal bytes there. It wrongly assumed that a match is a live generator.

**Fix.** The Ruby part is undone, because the old bug is milder: the capture only sets `next` to NULL, and each generator seeds itself.

**Cost.** Ruby's generators in equal states diverge again. A pointer to the structure would not prove that it is live, because the string that reuses the allocation has the same pointer.

**Test.** `TestRubyCopiesKeepStringsInTheMemoryOfFreedGenerators` counted 114 corrupt strings without the fix.

## The older reset could zero a string's last byte

Found while checking whether the write that remained can hit live data.

**Symptom.** Of 30,000 strings of 2,505 bytes in the memory of freed generators, 4 to 9 ended in a NUL byte. Two earlier attempts showed nothing: `free` overwrites `left`
unless it merges the chunk with the next one, and a string with an even first byte looks like a constant seed.

**Cause.** A string's last byte and terminator can equal the first two bytes of the stale `next`, so it still matches.

**Fix.** The 2,496 bytes before `next` must also satisfy a relation that MT19937's two initializations or its twist leave. Each involves the first word, which a string overwrites. This only removes writes.

**Tests.** The same test fails without it. `TestRubyCopiesRenewGeneratorsAtEachPosition` shows that live generators still match.
