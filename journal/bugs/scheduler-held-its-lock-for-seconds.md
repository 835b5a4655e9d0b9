# A scheduler held its lock for seconds

**Found by** a developer (a model), in profiles of the schedulers of 2,000 hosts with 6,000 versions.

**How it showed.** In 10 s, updates of the functions took 1.5 to 2.3 s under the lock, and storage plans up to 1.8 s. During the sale, planning took 1.8 s of 10. In an earlier sale a fifth of the placements had taken over 32 ms.

**Cause.** Each new leader of the catalog sends every function, and the planner visited every host for each. A host's plan ranked all functions. Steps followed each other after 10 ms, however long they took.

**Fix.** Unchanged functions are skipped, a plan ranks only those that may fit, and a step is followed by nine times its duration, from 10 to 100 ms.

| `BenchmarkLockTime` and `BenchmarkStep`, ms, one run on a busy machine | Before | After |
| --- | --- | --- |
| A new leader of the catalog | 463 | 7 |
| A cell doubles | 19 | 6 |
| The plans of 64 hosts, in several steps | 83 | 8 |
| A step with 3 functions in demand; 100 | 0.2; 0.8 | 0.4; 1.1 |

**Test.** `TestNewLeaderOfTheCatalogCausesNoPlanning`, and `TestPlanIsTheBeginningOfTheHostsOrder` for the shorter ranking.
