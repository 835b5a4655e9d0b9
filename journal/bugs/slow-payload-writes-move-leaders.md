# Leaders hand over in a circle when every store writes a payload slowly (open)

**Found by** a model, in a run of CI beside load: with the race detector, `TestStateTransferSendsALargePayloadInSmallMessages` could not commit 3 MB in a minute, and logged 53 transfers.

**Cause.** A store that has completed no write of a payload for 1 s counts as stalled, and hands over its groups. Its followers are writing the same payload, and are no faster. The transfer fails the proposal,
and the retry writes a new file. With a delay of 1.5 s for each file on all three stores, 5 of 8 proposals failed (two runs). They get an error, and nothing acknowledged is lost.

**Tried.** The first guess was the disk in memory, whose `WriteAt` extends a file byte by byte. Appending instead changed nothing: with two copies of the test on one core, neither form had passed after 28 s.
Counting each written part as progress was rejected by reasoning, since a disk that fails at each sync would then look healthy. Not tried: handing over only to a store that has completed a write meanwhile.

It came with [the fix for a stalled disk](stalled-disk-with-only-large-events.md), which stays: that bug took one bad disk, and this one takes all.

**Tests.** `TestPayloadCommitsWhenAllDisksAreEquallySlow` is expected to fail. The first test now runs alone in its process under the race detector, with the same payload and assertions. That makes the slow write less likely, and is no fix.
