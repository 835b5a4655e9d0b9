# After a restore, a second form charged again below a named call

**Found by** an independent tester (a model) of the core, in the fix of [the calls of a reused ID](calls-of-a-reused-id.md).

**Symptom.** `shop` called `order` by name, which called `payment`. After a restore that lacked 6 orders, the buyers' second forms charged each under a new key.

**Cause.** The first chain ID was a hash that included the root's invocation ID, and a named call inherited it.

**Fix.** A call inherits only the period of the root's arrival. That is equal in a root's retries and in other roots of that period. A root that arrives after the named result has expired is a retention time later than the first, so it has another.

**Options.** A chain ID from the named call's own acceptance would give new keys to a caller's retry after that result has expired.

**Test.** `TestCallsOfANamedCalleeDependOnlyOnTheRootsPeriod` fails if a call inherits more than the period.

**Cost.** Two roots on both sides of a period's end still differ, which is the known issue of retries after a restore. For an expired name, as opposed to a client's ID, new keys rely on the clock: set back into the first root's period, it gives the old ones.
