# Tracing seeds made an initialization time out

Found by an independent tester (a model) of the clients. A regression of the tracing of seeds.

**Symptom.** A module that builds a table with one `random.Random(crc32(key))` for each of 1,500,000 keys takes 11 s in plain Python, and its deploy failed with `Sandbox.Timeout` after two minutes.
20,000 calls of `numpy.random.seed` beside 20,000 live generators took 95 s.

**Cause.** Each seeding walked the stack three times and traced the bytecode, about 90 µs, also for a generator that was discarded at once. Each NumPy reseeding scanned the locks of all generators.

**Fix.** Seedings are counted by call stack. Once a stack has made 20,000 more than there are live generators, its seeds are judged by value, or stay variable if its last trace was.
Reusing a constant trace would be wrong for a list whose last element is the time. The search for a lock begins with the last one found.

**Result.** The table takes 25 CPU seconds in a deploy, and the NumPy program deploys in 13 s (one run each, on 4 shared AMD EPYC cores).

**Test.** `TestPythonDeployStopsTracingALoopThatDiscardsItsGenerators` fails without the fix. No test covers the search for a lock, whose only effect is time.

**Cost.** A computed constant seed that survives the end of such a loop is renewed, and the deploy names it.
