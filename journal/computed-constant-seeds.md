# Some computed constant seeds were renewed

Fixed for Python. Found by an independent tester (a model) of the sandbox. A regression of b40b702.

**Symptom.** Copies disagree, where fresh processes agree, after `Random(int(os.environ["SEED"]) + 1)`, `CONFIG.get("seed") + 2`
or a computed seed that passes through a parameter. The deploy names each generator. The tester also saw it once in Go
(`NewPCG(s, s>>1)`, a child of a constant source) and Java (`new SplittableRandom(42).split()`); no test covers those.

**Cause.** `burst_origins.py` treated `os.environ[...]`, `os.getenv` and `dict.get` as opaque, and followed neither a parameter nor a variable with
two assignments. The seed was then judged by its final value, which appears in no setting or file.

**Fix.** It resolves lookups whose key is a literal or a variable, and follows the one assignment that reaches a load in the control flow graph. A parameter is followed
into its caller only if the call's target resolves to the running function, so that `functools.partial` cannot shift the arguments.

**Silent repeats that the work found**, by a developer (a model). The trace judged an earlier expression by present values: a variable that was reassigned since,
a generator that was reseeded since (`saved = random.getrandbits(32); random.seed(0); random.seed(saved)`), a list after `pop`, and a variable that a closure had assigned.
A generator now keeps its last eight seedings with the code positions at which they ended. The others are followed to their assignment, or count as unknown.

**Tests.** `TestPythonCopiesKeepSeedsComputedFromLookupsAndParameters` is now an ordinary test. `TestCopiesOfGeneratedPythonProgramsAgreeIfFreshProcessesDo` requires of 250 generated
programs that copies agree exactly if fresh processes do; the same programs run on Python 3.9, 3.12 and 3.14. It showed that a first version, which followed assignments only
within a basic block, renewed a constant seed after any `if`.

**Left.** A computed seed that passes through a `return` or an attribute (`TestPythonCopiesKeepAComputedSeedThatAFunctionReturns`), and the derived seeds of Go and Java, are renewed and
named. No fix was attempted: the frame that computed the value is gone by then.
