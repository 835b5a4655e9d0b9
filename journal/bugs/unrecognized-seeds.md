# Seeds of an unknown origin were taken for constants

**Found by** independent testers (models) of the functions and of the clients. Ten copies gave one value for
`random.seed(str(datetime.now()))`, `srand` of four random bytes, Go's `NewSource(Nanosecond())`, NumPy's `RandomState(time)`
and `PCG64().jumped()`, and Ruby's `Random.new(Time.now.to_i)`. With conda-forge's Ruby, which calls `getrandom` through `syscall(3)`,
even `Kernel#rand` repeated. In the other direction, `MT19937(42).jumped()` and `set_state` after `seed(42)` were renewed.

**Cause.** Each tracker had a list of seeds that it recognized as variable, and took everything else for a constant.
No such list can be complete, because a seed may be any function of the clock or of a draw.

**First fix**, since [replaced](initialization-ran-twice.md) because it ran initialization twice. The lists remain as a shortcut. If another generator is alive at the snapshot point, the deploy discards that
process, waits for the next second, and initializes again. A generator whose state occurred in the first process is
kept, and any other is renewed (`entropy.Comparison`, and `POST /init/generators` for Python). A `Random` whose seed is computed from
a draw used to fail the deploy, and is now renewed, unless the seed happens to be equal twice.

| Other option | Why not |
| --- | --- |
| More patterns | Each covers one more expression. |
| Renew all but small seeds | `Random("text")` and `Random(2**80)` are constants, and `Random(randrange(10**6))` is not. |
| Always initialize twice | Most functions have no such generator. |

**An attempt that failed.** Ruby's generators are found by their `next` and `left` fields. Without the check of the seed, a
word that points to itself and is followed by 1 matched too, and a copy aborted. The state must now also look random.

**A second tester's finds.** Both initializations had the same process ID, so `seed(os.getpid())` passed for constant; the second has another now.
With `time + index`, most seeds occurred in both, so Python's and Go's generators are compared by call site. The others have no
call site, and that case stays open (`TestCopiesRenewNumpyGeneratorsWithOverlappingSeeds`). A literal argument in
Python now needs no second initialization, and the deploy's output says when there was one.

**A third tester's finds.** A call site was only the innermost and the outermost frame, so a constant seed and a variable one that passed through one helper were
renewed together. And the digest lacked the site, so `base + 1` on one line matched `base` on another a second later. Both now use the whole stack
(`TestPythonComparesSeedsByTheirWholeStack`; Go has only the tester's case). A function's own `opcode.py` broke the search for a literal, which then finds none.

**Tests.** `TestCopiesRenewSeedsOfUnknownOrigin`, `TestDeployInitializesTwiceOnlyForASeedThatMayBeConstant`,
`TestCopiesRenewNumpyGeneratorsOfEveryVariableSeed`, `TestCopiesKeepNumpyStatesThatWereAssignedFromConstantSeeds` and
`TestLibrariesDrawUniqueValues/ruby`. The testers' cases were rerun and pass, Ruby 3.3 from conda-forge included.

**Cost.** A function that keeps a generator with any other constant seed initializes twice in a deploy, with its side effects, and waits up
to a second between. A seed that is equal twice, such as the date, still counts as constant. Snapshots have the same format.
