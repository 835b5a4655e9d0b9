It came with [the fix for a stalled disk](stalled-disk-with-only-large-events.md), which stays: that bug took one bad disk, and this one takes all.

**Tried.** The first guess was the disk in memory, whose `WriteAt` extends a file byte by byte. Appending instead changed nothing: with two copies of the test on one core, neither form had passed after 28 s.
Counting each written part as progress was rejected by reasoning, since a disk that fails at each sync would then look healthy. So was handing over to any store that has completed a write meanwhile: an equally slow follower may finish a tick before its leader.

**Fix.** A heartbeat carries how long the store's last or unfinished write of a payload has taken. A stalled leader hands over only to a store whose figure is under a quarter of its own stall. A store that has finished no write, or runs
an earlier release, reports nothing and is no target. The stall keeps growing, so a disk that is dead loses its groups to a slow one too.

**Tests.** `TestPayloadCommitsWhenAllDisksAreEquallySlow` and `TestStalledPayloadWriteMovesGroupsOnlyToAFasterStore`.
