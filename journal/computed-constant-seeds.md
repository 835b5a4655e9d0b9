# Some computed constant seeds are renewed

Open; no fix was attempted, for lack of time. Found by an independent tester (a model) of the sandbox. A regression of b40b702.

**Symptom.** Copies disagree, where fresh processes agree, after `Random(int(os.environ["SEED"]) + 1)`, `CONFIG.get("seed") + 2`
or a computed seed that passes through a parameter. The deploy names each generator. The tester also saw it once in Go
(`NewPCG(s, s>>1)`, a child of a constant source) and Java (`new SplittableRandom(42).split()`); no test covers those.

**Cause, from reading.** `burst_origins.py` treats `os.environ[...]`, `os.getenv` and `dict.get` as opaque, and does not follow a
parameter into its caller. The seed is then judged by its final value, which appears in no setting or file.
A fix would resolve lookups with a literal key, and trace parameters in the caller's frame.

**Test.** `TestPythonCopiesKeepSeedsComputedFromLookupsAndParameters`, an expected failure.
