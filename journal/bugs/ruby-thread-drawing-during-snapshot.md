# A Ruby thread that draws during the snapshot crashes or repeats

Found by an independent tester (a model) of the renewal of generators.

**Symptom.** Initialization starts a thread that calls `R.bytes(100_000)` in a loop. Of 32 deploys on Ruby 3.1 and 3.4, 23 failed with a segmentation fault or an abort,
6 succeeded and drew the same values in all four copies, and 3 were correct. Loops of `shuffle` and `rand` crash too, and so does 8b4118d.
A thread that sleeps between draws was correct in 6 of 6 deploys, and a busy thread that draws nothing in 4 of 4.

**Cause** (from reading, not traced). The capture sets `next` to NULL after the thread has passed Ruby's check, so the thread dereferences NULL.
If it is stopped in the twist, or between the updates of `left` and `next`, the scan does not recognize the generator, or the thread overwrites the NULL.

**Fix.** A generator is [found through its owner](ruby-split-freed-generators.md), whatever its content, and each copy [fills its state](ruby-duplicated-generators.md). `next` and `left` stay as they are.

**Left.** The generators that still get the reset: the default ones of other Ractors, and those [beyond 12,500](ruby-duplicated-generators.md)
(`TestRubyCopiesRenewAnUnfilledGeneratorThatAThreadIsDrawingFrom`, an expected failure, in which both abort).

**Attempt, not kept.** With other Ractors' generators filled too, the drawing Ractor was correct. But the freed generator of an ended Ractor looks the same, and on a constructed image each copy then overwrote 2,502 bytes
of reused memory. Telling them apart takes the interpreter's list of Ractors, whose layout is private. That was not built.

**Test.** `TestRubyCopiesRenewAGeneratorThatAThreadIsDrawingFrom`.
