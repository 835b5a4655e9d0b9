# Duplicates of a Ruby generator repeat in every copy

Found by an independent tester (a model) of the renewal of generators. **Open: no fix was attempted,** for lack of time.

**Symptom.** With `R = Random.new` in initialization, a handler's `R.dup.rand` gave one value in four copies, on Ruby 3.1, 3.4 and 4.0.
So did `clone` and `Marshal.load(Marshal.dump(R))`. After `R.rand` in the same copy, the values differed. 8b4118d repeats too.

**Cause** (from reading, not traced). `resetGenerators` only sets the generator's `next` to NULL, so that Ruby seeds it at its next draw.
`initialize_copy` and `marshal_dump` do not check `next`. They copy the old state, and `next` is computed again from `left`.

**Fix idea.** Fill the state words in each copy, as for Java and .NET, instead of resetting `next`. That write is larger,
so it must first be certain that the memory is not a [freed generator](ruby-freed-generators.md).

**Test.** `TestRubyCopiesRenewDuplicatesOfAGenerator` is expected to fail.
