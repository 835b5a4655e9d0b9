# A seed that was made of small variable values was kept

Found by an independent tester (a model) of the runtimes. Behind a function it was a regression of f00b7f7; inline it was older.

**Symptom.** Every copy repeats after `Random(pack_bytes(key))` with eight random bytes in a list, a hash of a shuffled deck, or `hour * 3600 + minute * 60 + second`. The deploy names nothing.

**Cause.** Each operand of unknown origin was judged alone, and one below 256 counts as constant. A function that was passed as a value counted as its result, though its text has its address.

**Fix.** A date or `struct_time` within two days of the clock is variable. A sequence with three or more small elements that are no literals is unknown, unless it is a range, so the seed is judged by its own value.
A function that is not called is unknown.

**Option not taken.** Distrusting every small operand would renew `Random(SEED + epoch * 100 + worker)` in two loops, which is a usual constant seed.
A later attempt confirmed that: `TestPythonCopiesRenewASeedComputedFromASmallVariableValue`, an expected failure, passed, and 18 of 20 such constant generators were renewed.

**Test.** `TestPythonCopiesRenewASeedThatIsMadeOfSmallVariableValues` fails without the fix, and also runs on Python 3.9, 3.12 and 3.14.

**Cost.** A constant seed that is computed from a list of three small settings is renewed and named. One from a literal date within two days of the deploy is renewed.

**Left.** Small scalars whose origin the code does not show still count as constant, and so does a shuffled list of literals.
