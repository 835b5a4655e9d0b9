# Duplicates of a Ruby generator repeat in every copy

Found by an independent tester (a model) of the renewal of generators.

**Symptom.** With `R = Random.new` in initialization, a handler's `R.dup.rand` gave one value in four copies, on Ruby 3.1, 3.4 and 4.0.
So did `clone` and `Marshal.load(Marshal.dump(R))`. After `R.rand` in the same copy, the values differed. 8b4118d repeats too.

**Cause** (from reading, not traced). `resetGenerators` only sets the generator's `next` to NULL, so that Ruby seeds it at its next draw.
`initialize_copy` and `marshal_dump` do not check `next`. They copy the old state, and `next` is computed again from `left`.

**Fix.** Each copy fills the state of a generator that has [a live owner](ruby-split-freed-generators.md), which also keeps equal states equal. The seed becomes a random Fixnum too:
otherwise `old = srand(42)` and then `srand(old)` in a handler would give every copy one sequence. Generators beyond 12,500 get the old reset instead of a refusal.

**Cost.** Two system calls in a restore for each generator. `Random.new(R.seed)` no longer replays a renewed `R`, because the restore program cannot compute a state from a seed
(`TestRubySeedReproducesARenewedGenerator`, an expected failure).

**Attempt to reproduce the seed, not kept.** Ruby computes a state from a new seed only if `next` is NULL, so the capture both filled the state and reset `next`. The seed then reproduced the values,
and duplicates stayed unique. But a thread that was drawing aborted the process, and equal generators diverged, which is worse. No constant seed can be paired with filled bytes either, because each word of
the state is a nonlinear function of the seed. What remains is MT19937's initialization in the restore program's machine code, with a new field in snapshots. It was not built.

**Attempt without the limit of 12,500, not kept.** `TestRubyCopiesRenewDuplicatesOfGeneratorsBeyondTheFillLimit`, an expected failure with 13,000 generators, passed.
But 30,000 failed the deploy: the restore program had 3.9 MB, and has room for 1.7 MB.

**Tests.** `TestRubyCopiesRenewDuplicatesOfAGenerator`, `TestRubyGeneratorsInEqualStatesStayEqualInACopy`, `TestRubyCopiesRenewTheSeedsThatAHandlerReads` and `TestRubyCopiesRenewMoreGeneratorsThanTheyFill`.
