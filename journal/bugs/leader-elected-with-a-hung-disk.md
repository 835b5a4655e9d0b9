# A store that was elected while its disk hung left its group without a leader

**Found by** a developer (a model), who forced random transfers of leadership in the stores' tests.

**How it showed.** `TestStoreWithFullDiskCanBeDrained` waited without end for a leader of the directory. It had timed out once before on starved cores, where stores hand over often; that log is lost, so the same cause is a guess.

**Cause.** A store counts as stalled only after a second, and an idle group can move to it meanwhile. Raft sends a candidate's requests before its own vote is on disk, and the other stores' votes suffice.
The winner serves only once the first entry of its term is applied, and only a serving leader considered a transfer. Its heartbeats kept the followers from an election until its disk returned.

**Fix.** A leader that has not begun, and whose log has been stalled for a second, tells a healthy voter with the whole log to campaign.

Followers could have deposed a leader that reports a stall, but would then do so for ever if all disks were slow. Syncing the vote first would slow every failover, and leave the first entry's write open to the same stall.

**Test.** `TestStoreThatIsElectedWhileItsDiskHangsHandsOver`. With forced transfers, the drain's test hung in 23 of 64 runs before the fix, and in none of 64 after it.
