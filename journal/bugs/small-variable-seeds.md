# A variable seed below 256 is kept

Open. Recorded by a developer (a model) as a cost of [initializing once](initialization-ran-twice.md).

**Symptom.** After `srand(2 + byte / 2)` with a random byte, every copy draws the same sequence, where fresh processes have 128
(`TestCopiesRenewASmallVariableSeedOfNativeCode`, an expected failure). Go, Java, .NET and Ruby have the same rule.
A variable seed that equals a literal is kept for the same reason (`TestGoCopiesRenewAVariableSeedThatEqualsALiteral`). Leaving the seed out does not help in C, whose default seed is 1.

**Cause.** Outside Python the deploy sees a seed's value and not its origin, and takes a small value for a constant.

**Attempt, not kept.** The rule for small values was removed, so that a seed needed a literal or a setting. A C library (`gcc -O2`) was deployed in a small package and in the corpus's package of Python libraries:

| Seed | With the rule | Without, small package | Without, large package |
| --- | --- | --- | --- |
| `srand(2 + byte / 2)`, 20 deploys | 20 wrong | 0 wrong | 3 wrong |
| `srand(options.seed)`, whose initial value is 42 | Right | Wrong | Right by chance |
| `set_seed(42)`, which calls `srand` | Right | Wrong | Right by chance |

`TestDotnetMatchesFresh/constant_seeds` and `TestUpdateKeepsTheConstantSeedsOfAnEarlierBootstrap` failed too. So the attempt breaks the usual ways to write a constant seed,
and a large package still has enough small literals to keep a variable one.

**Why no rule on values can work.** `srand(options.seed)` has the same argument, code and stack whether the field holds its initial 42 or a draw of 42. A draw earlier in the process is no evidence, because
nearly every process has one. Only a trace of the data flow through machine code, or a second initialization, tells them apart. Tracing Python's `ctypes` calls would pass the test and help no compiled program, so it was not built.
