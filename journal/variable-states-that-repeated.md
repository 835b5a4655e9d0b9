# Four kinds of variable state repeated in Python's copies

Found by an independent tester (a model) of the clients, who compared copies with fresh processes for 113 programs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `default_rng(root.spawn(1)[0])` in a handler, with a global `root = SeedSequence()` | Only bit generators were renewed. | A sequence whose entropy is a draw or the time gets new entropy. |
| `SeedSequence(12345, spawn_key=(time.time_ns(),))` in a variable | Only the entropy was judged. | The call that creates a spawn key is traced, for elements above 2^20. Smaller ones may be the indexes of `spawn`. |
| The first `normal()` of `RandomState(PCG64())` | The cached deviate was dropped only for MT19937. | It is dropped for each bit generator. |
| `generator.seed(version=2)` | The observer took any first keyword for the seed. | The wrapper has the method's own signature. |

**Tests.** `TestCopiesRenewNumpySeedSequencesAndCachedDeviates` fails without the fix, on NumPy 1 and 2.

**Cost.** A copy initializes one more `SeedSequence` for each unseeded generator.

**Left.** A `SeedSequence` that no generator uses is kept if its entropy is computed from a variable value, as in `SeedSequence(os.getpid())`.
