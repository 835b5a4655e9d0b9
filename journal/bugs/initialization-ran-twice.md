# A deploy ran initialization twice

**Found by** a review (a model) of the promises against the previous release. The fix for [seeds of an unknown origin](unrecognized-seeds.md) compared two
initializations, so `default_rng(42)`, Go's `NewSource(1)` or any Java `Random` made a migration, an email or a registration happen twice. The manual
had been changed to allow it, which weakened the promise that initialization runs once. The comparison also took `time + index` for constant.

**Cause.** The value of a seed does not show whether it is constant, and the second run was the only evidence that the deploy had.

**Fix.** Initialization runs once, and the evidence comes from the function's code and settings. A seed that is absent, the time or a draw is renewed as
before. One that is shown to be constant is kept. Any other is renewed, and the report names it.

| Generator | How the seed is obtained | Evidence |
| --- | --- | --- |
| Python's `Random` | The wrapper of `seed` | The bytecode of the call's arguments, followed through single assignments, pure functions and other generators (`burst_origins.py`). Values that it cannot follow go to the host. |
| NumPy | Wrappers of `Lock`, `randbits` and `operator.index`, which its compiled classes call | The same. `jumped` and `deepcopy` inherit it. An unpickled state is constant unless a renewed generator has its stream. |
| Go's `NewSource`, `NewPCG` | A breakpoint; running the state backward | Operands in the machine code of the main module and of the callers |
| Java | The state's index in the congruential sequence, a discrete logarithm of 48 steps | The nearest earlier index of a literal in the loaded class files. The allowed distance is 2^31 divided by the number of literals, so a random state matches at most once in 131,072. |
| Ruby, C | The generator's field; a breakpoint | Only what holds for all: `entropy.Constants` |

| Other option | Why not |
| --- | --- |
| A second run only for functions without egress, where nobody sees it | Two mechanisms, and adding egress would change which generators are kept. |
| Any literal in the package | A package has so many that a seed such as the microseconds would often match. Only those after `seed`, `rand` or `rng` count. |
| Only values in Python too | It renews `seed(2**80)` and `SEED + rank`, and keeps `time % 7`. |
| Refuse a seed of unknown origin | Every unseeded Java `Random` is one. |

**A regression**, found by another developer (a model) within half an hour: copies of `burst doctor`'s function failed with `getrandom: bad address`. The comparison had also
discarded words that only follow the method table of Go's `PCG`, as in the runtime's list of tables. The state must now be writable and no method table, and a package variable must hold
the interface value, unless the state leads back to a seed (`TestGoCopiesKeepMemoryThatOnlyFollowsTheMethodTableOfPCG`, which fails without that). For the same reason,
an `AtomicLong` below 2^32 no longer counts as the state of an unreachable Java `Random`.

**Tests.** `TestDeployInitializesOnceWithAnySeed` replaces the test that expected two runs. Without the fix it fails, as do `TestCopiesRenewNumpyGeneratorsWithOverlappingSeeds` (an expected
failure until now), `TestCopiesTellNumpySeedsByTheirOrigin` and `TestDeployNamesAGeneratorWithASeedOfUnknownOrigin`. `TestPythonCopiesTellSeedsByTheirOrigin`
shows that one run gives the answers of two. A drawn seed that equals a constant
was refused and is now renewed (`TestPythonCopiesRenewADrawnSeedThatEqualsAConstant`). The constant seeds of the Go, Java and Ruby programs got more forms. The testers' cases for seeds were rerun.

**False alarms.** Four examples, an application with scikit-learn, pandas and Faker, and one with gevent and NumPy were deployed before and after. None was refused, the same generators were kept
and renewed, and the last two no longer initialize twice. `test/corpus` accepts the same call sites. `TestPythonCopiesRenewASeedFromUUID4` adds a check that was missing; it passed before too.

**Cost.** A constant seed that is computed in a way that the table does not cover, such as an FNV hash of a name in Go, or one that is read from a server, is now renewed, with a line in the report.
A variable seed below 256, or one that equals a literal by chance, is kept where Python's code does not show its origin. A deploy with a larger seed that needs the evidence reads the package's text files once. An update of a package
that the previous release bundled sends only digests, so its generators that needed the second run are renewed and named until the next deploy. Snapshots have the same format.
