# Recursion that only an alias or a canary had was not seen

**Found by** an independent tester (a model) of the core, by reading.

**How it showed.** In the simulation, such a function's queued calls were not ranked depth first. By reading, its Events were also subject to the quota, for which the handlers that drain its queue then wait.

**Cause.** The search for a cycle read only the `--allow-invoke` of current versions.

**Fix.** It also follows those of canaries and aliases. Other retained versions stay out, or a function would count as recursive, and have no quota for its Events, long after a deploy had ended its recursion.
The refusal of arrivals for a callee's long queue or space still follows only current versions, so that an alias's callee does not stop the current version's requests.

**Test.** `TestRecursionOfAnAliasOrACanaryCounts`.

**Limit.** A version that is called only by its number or manifest is not followed.
