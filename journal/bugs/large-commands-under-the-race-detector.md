# The test of large commands timed out under the race detector

**Found by** a run of the tests with `-race` on a loaded machine. `TestLargeCommandsReplicateBesideSmallOnes` takes 1 s without it.

**Cause.** The test's set-up, in two ways. Under the detector it took 52 s of CPU, two thirds of it in the kernel, and allocated 2.1 GB. Of that, 0.8 GB was the disk in memory,
which copies a whole log at each sync, so that a write of 57 bytes took 9 s on a starved core. And one copy of the 6 MB command, which the leader's event loop waits for in `Submit` and in
Raft's `Propose`, took up to 3 s. The followers then rightly elected another leader, which lacked the entry, and the client's retry began again.

**Fix.** The test uses a real directory and a failure timeout of 10 s, and does not run beside the package's other tests. Its commands, its timeout and its assertions are unchanged. It never
checked the absence of elections, and the killed leader is still replaced at once, because its port refuses connections.

| Copies of the test on one core | Before | Real directory | And the failure timeout |
| --- | --- | --- | --- |
| 7 | all pass, in 169 to 176 s | all pass, in 70 to 78 s | not run |
| 12 | 12 fail | 12 fail | 3 fail |

With a twelfth of a core, one write takes 40 s of its 60 even without a retry, so the remaining failures are at the limit of the processor.

**Seen on the way, and left.** A leader writes a large entry before its followers have received it, so its disk can look much slower than theirs, and it hands over. That costs a retry. It showed only
with writes of seconds.

A second reader found that the longer timeout had also applied without the race detector. There the test has its earlier set-up again.
Another reader restored the default failure timeout under the detector too.
