# Four kinds of variable state repeated in Python's copies

Found by an independent tester (a model) of the clients, who compared copies with fresh processes for 113 programs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `default_rng(root.spawn(1)[0])` in a handler, with a global `root = SeedSequence()` | Only bit generators were renewed. | A sequence whose entropy is a draw or the time gets a random spawn key if it has none, or else a random count of children, and keeps its entropy and pool. |
| `SeedSequence(12345, spawn_key=(time.time_ns(),))` in a variable | Only the entropy was judged. | The call that creates a spawn key is traced, for elements above 2^20. Smaller ones may be the indexes of `spawn`. |
| The first `normal()` of `RandomState(PCG64())` | The cached deviate was dropped only for MT19937. | It is dropped for each bit generator. |
| `seed = settings["seed"]`, then `settings["seed"] = 0` or `settings.clear()`, then `Random(seed)` | The trace followed the assignment and read the container's present content. | A lookup is unknown if the frame has changed that item since, or if repeating it gives another value than the variable has. |
| `partial(Philox, key=variable)(counter=0)` | Only the call's own arguments were traced. | The bound ones are judged by value. |
| `Random("text".__hash__())` | Each method of a literal counted as pure. | This one is unknown, as `hash` is. |
| `generator.seed(version=2)` | The observer took any first keyword for the seed. | The wrapper has the method's own signature. |

**Tests.** `TestCopiesRenewNumpySeedSequencesAndCachedDeviates` fails without the fix, on NumPy 1 and 2, and so does `TestPythonCopiesRenewASeedWhoseContainerHasChanged`.
A first version of the rule for containers would have taken `os.remove` for a change of `os.environ`; the test now has that case.

**A regression**, found by another independent tester (a model). The first fix gave the sequence new entropy, so `default_rng(sequence)` in a handler no longer gave the data that initialization had derived
from it. A sequence is a value, and only `spawn` has state. `TestCopiesDeriveTheSameDataFromASeedSequenceAgain` fails with that version.
The same tester found two more. The second version extended every key, so a child no longer matched its `spawn_key` or `state`; that test now has the case. A root still does not match its `state`,
because the count alone has 31 bits, at which two of about 50,000 copies would spawn the same child. The fields are set in one call, since a thread saw the pool change between two; only the tester's script shows that. And each sequence scanned all draws, so 10,000 of both timed out;
one pass now serves all (`TestDeployReadsEachDrawOnceForAllSeedSequences`).

**Cost.** A copy initializes one more `SeedSequence` for each unseeded generator.

## Computed entropy

The children of `SeedSequence(random.getrandbits(64))` still repeated, because entropy was variable only if it equalled a draw or the time.
The first guess was that its construction cannot be traced: the hook also sees each element of a list, and would mark the 42 of `[42, time]` as variable everywhere.

**Fix.** `burst_sequences.py` ignores the nested calls, traces the construction like any other seeding, and records the result under the whole entropy and spawn key.
A child or a copy gets that of its nearest traced ancestor. Equal sequences are constant if any of their constructions is.

**Tests.** `TestCopiesRenewTheChildrenOfASeedSequenceWithComputedEntropy` is now an ordinary test. It and `TestCopiesTellSeedSequencesByTheOriginOfTheirEntropy`, which runs on NumPy 1 and 2, fail without the fix.

**Cost.** Constant entropy that the deploy cannot show to be constant now has its later children renewed and is named, as a generator with that seed is.
100,000 calls of `default_rng(index)` during a deploy took 6.0 CPU seconds in place of 4.7 (one run each, on 4 shared cores). After 20,000 constructions from one stack, the old rule applies.

## Left

A seed that `exec` assigns over a computed constant is kept (`TestPythonCopiesRenewASeedThatExecAssigns`, an expected failure). So is one that is computed from an item which another function then replaces by a constant.

**Attempt, not kept.** No assignment was followed in code that mentions `exec`. The test passed, but a SHA-256 constant in the same module was renewed, and `exec(text, globals())` in another function still repeated.
Computing the assignment again would tell them apart, but `burst_evaluation.py` covers only integer arithmetic and `zlib`.
