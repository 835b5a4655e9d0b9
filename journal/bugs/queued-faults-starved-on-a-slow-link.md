# Queued faults starved their handlers on a slow link

**Found by** an independent tester (a model). It was a regression of [the queue for faults](../fault-queue.md), and was never released.

**How it showed.** One host with a link of 20 Mbit/s had a cold version of 256 MiB, and another function kept its CPUs busy. Of 24 handlers that each read 250 scattered records, 14 and 15 were ended after 70 s and ran again.
The last result took 90 s, against 42 without the queue.

**Cause.** The queue assumes that the fill lacks CPU time, and this one lacked bandwidth. All faults of the host then shared one release every 48 ms, for as long as the fill took.

**Fix.** Only an invocation's first 5 s can wait in the queue. The tester also suggested queueing only while the installer has chunks. But a host that is out of CPU time also receives slowly, so its installer waits for chunks too.

**Test.** `TestFaultsOfAnOldInvocationDoNotWaitForTheFill`.
The tester's script then had all 24 on their first attempt, within 41 s. None of their faults was queued, presumably because 32 loads take over 5 s on that link.
