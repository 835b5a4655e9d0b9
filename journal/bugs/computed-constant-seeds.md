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

A developer (a model) later ran these tests with the product of the commit before. Both fail there, as does `TestPythonCopiesTellSeedsByTheirOrigin`.

## A function's result

`Random(hash_name(b"a"))` was renewed, because the frame that computed the value is gone when the generator is seeded.

**Fix.** The frame is not needed. A result can depend only on the arguments, the defaults and what the body reads, so the trace takes the union of those, in any order of execution.
A closure, a generator, an import, a reassigned global and a method such as `pop` make the function unknown, as every function was before. So does a variable input, which may not reach the
result: `return 42 if is_fixed else time.time_ns()`. For the same reason a result still counts as constant if its value does. An open bound of a slice, as in `digest()[:4]`, no longer counts as `None`.

**Another bug**, which the test showed. After `seed, started_at = 42, time.time()`, the seed had the inputs of both values, so it was renewed, and the deploy did not name it. A store now gets only its own operand.

**Tests.** `TestPythonCopiesKeepAComputedSeedThatAFunctionReturns` is now an ordinary test, with twelve variable results that must still be renewed. It and
`TestPythonCopiesTellTheSeedsOfATupleAssignmentApart` fail without the fix, and both also run on Python 3.9, 3.12 and 3.14. The generated programs have two more constructors, so they are other programs than before.

**Cost.** A variable value below 256 whose origin the code does not show now counts as constant behind such a function too, as it did in inline arithmetic.

## An attribute

Any code may have stored an attribute, so finding an assignment proves nothing. The first guess was that it takes a trace of every store.

**Fix.** The trace looks in the running code for stores to that name and keywords of that name, and computes each operand again (`burst_evaluation.py`). One that gives the attribute's
present value is traced like a variable's assignment. This is as sound as the rule for literals: it errs only if a variable value equals the constant one by chance. The evaluator
has no side effects and no power or left shift, because the operand may be in a branch that never ran.
An expression with an untraced operand below 256 does not count. The first version accepted it, and an independent tester (a model) showed that `self.seed = 1000 + self.worker_id` then repeated.

**Test.** `TestPythonCopiesKeepAComputedSeedInAnAttribute` is now an ordinary test, with overwritten attributes that must be renewed. It fails without the fix, and also runs on Python 3.9, 3.12 and 3.14.

## Left

A computed seed that a finished call has stored (`TestPythonCopiesKeepAComputedSeedThatAFinishedCallHasStored`) is renewed and named: the variables from which it could be computed again are gone.
So are one that has passed through a method or a closure, and the derived seeds of Go, Java and Ruby (`TestCopiesKeepADerivedConstantSeed`, an expected failure for each).

**Attempt, not kept.** Methods and closures were traced like functions, with their attributes and cells judged by value. `crc32(name) + offset` was then kept for an offset of 1, but also for one of
`secrets.randbelow(250)`, which repeated without a report. The call that stored the offset has finished, so only its value is left.

**No rule on values can work for a stored or a derived seed.** Any number can be the result of a constant computation or of a draw, and the generator's memory is the same in both cases.
Only a trace of the data flow through all code, or [a second initialization](initialization-ran-twice.md), tells them apart.

The README's advice to write a literal holds only for one that [counts as constant](../../docs/randomness.md): `self.v = 3904355908` in a finished constructor was renewed.

**No fix is possible for a seed from a server** (`TestCopiesKeepAConstantSeedFromAServer`). Take one server that always answers 918273645, and one that draws each answer and has drawn that number.
The deploy sees the same code, bytes and memory with both, and its copies must agree for the first and differ for the second. Only a second request tells them apart, which
[repeats initialization's side effects](initialization-ran-twice.md). Renewal is the safer error, and the deploy names it.
