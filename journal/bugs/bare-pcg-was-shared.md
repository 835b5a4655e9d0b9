# A PCG that no interface value held gave all copies one sequence

**Found by** an independent tester (a model) of the clients. `var source = rand.NewPCG(uint64(time.Now().UnixNano()), 1)` gave one value in ten copies.

**Cause.** `NewPCG` is inlined, so a PCG was found only behind the method table of an interface value.

**Fix.** If the function table names `NewPCG`, the target of each package variable is tested for a state within 4,096 steps of a clock reading. A match is a barrier.
Renewing it was rejected: an unused one equals a structure of a timestamp and a counter, which a copy would then corrupt. In such a program that structure now costs the full snapshot.
The first version also followed pointers into the program's own data, found a timestamp there, and gave every program of the corpus a barrier. Only the heap is searched now.

**Tests.** `TestGoSandboxesDrawAsFreshProcessesDo`: `bare_pcg` and `used_bare_pcg`.

**Left.** A PCG without an interface value is still shared if it lies deeper, has given more values, or has a seed that is computed from the time. It then falls under the stated limit on what the clock seeds.
