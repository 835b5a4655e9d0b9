# A trace listed a reclaimed page of a working set

**Found by** CI: `TestTraceIsExact` failed once on an idle machine, with its working set's page in the trace.

**Cause.** A trace is meant to leave out the working sets' pages, but relied on their causing no fault. One that the kernel has reclaimed does, and the test can
lock its page only after it has been stored. Evicting the page by hand gives the same failure.

**Fix.** A trace begins with those pages marked as seen. The failing test is unchanged.

**Test.** `TestTraceOmitsAnEvictedPageOfAWorkingSet` fails without the fix.

**Cost.** A volume keeps the page lists of all its working sets, not only the first.
