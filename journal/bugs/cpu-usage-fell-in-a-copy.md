# prom-client threw at a copy's first scrape

**Found by** an independent tester (a model). `collectDefaultMetrics()` at module level made 10 of 10 copies throw "It is not possible to decrease a counter".

**Cause.** It subtracts the `process.cpuUsage()` of initialization from the present one, and the kernel starts a copy's counters at zero.

**Fix.** `cpuUsage`, `resourceUsage` and the main thread's `threadCpuUsage` add what the process had used at the snapshot, in workers too. The kernel's counters cannot be set, so `/proc` and other languages still start at zero, as the manual says.

**Test.** `TestNodeUsageCountersGoOnInACopy` fails without the fix, and the tester's script passes.
