# A PCG that no interface value held gave all copies one sequence

**Found by** an independent tester (a model) of the clients. `var source = rand.NewPCG(uint64(time.Now().UnixNano()), 1)` gave one value in ten copies.

**Cause.** `NewPCG` is inlined, so a PCG was found only behind the method table of an interface value.

**Fix.** If the function table names the step of a PCG, the target of each package variable is tested for a state within 4,096 steps of a clock reading. A match is a barrier.
Renewing it was rejected: an unused one equals a structure of a timestamp and a counter, which a copy would then corrupt. In such a program that structure now costs the full snapshot, unless the deployer accepts `NewPCG`.
The first version also followed pointers into the program's own data, found a timestamp there, and gave every program of the corpus a barrier. The second searched only the heap.
A second tester (a model) showed that it missed a PCG which the compiler had allocated statically, and took a timestamp before a slice for one. Now a pointer in either word rules a PCG out, and a static one needs a large first word (`catalog`, `static_pcg`).
The object's size would rule out more, but needs the runtime's table of spans.

**Tests.** `TestGoSandboxesDrawAsFreshProcessesDo`: `bare_pcg` and `used_bare_pcg`.

**Left.** A PCG without an interface value is still shared if it is the variable itself, lies deeper, has given more values, or has a seed that is computed from the time. So is a static one that has the time only as its second seed, which `TestPCGWithTheTimeAsItsSecondSeedIsNotShared` expects. No fix of these was tried: a wider search had already taken timestamps for generators, and failed deploys.

**A false barrier.** Another tester found that a static structure with a Unix time fails a deploy of 130 MB in any program with Gin. Its two words cannot be told from a PCG without the program's types.
It stays, because a refusal with a remedy is better than a shared sequence. `TestStaticTimestampIsNotTakenForAPCG` is its expected failure.
