# A test's variable operand could equal its own literal

Found by a developer (a model) in a run of the corpus.

**Symptom.** `TestCopiesTellSeedsByTheirOriginInEachPythonVersion` failed once, at `variable[4]` of `pythonAttributeSeeds`.

**Cause.** The operand `100 + time.time_ns() % 97` equals the literal 100 in 1 of 97 runs. Such a value counts as constant, as docs/randomness.md states.

**Fix.** The test computes the same range without that literal. With 900 such generators, the old expression failed on Python 3.9 and 3.12, always for the value 100, and the new one passed on 3.9, 3.12 and 3.14.
