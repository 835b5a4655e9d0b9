# Surges kept a cluster degraded after a host's restart

**Found by** an independent tester (a model), as a regression of [the fix for new hosts](every-new-host-stored-at-once.md).

**How it showed.** On three hosts, eight functions surged in turn. A host that returned with its disk was "still storing its copies" for all 150 s of the load, which stops a rolling upgrade.

**Cause.** Home copies that moved back to the host yielded to the surge's pause, and that had no bound.

**Fix.** In a fleet of up to 96 hosts every home copy is urgent again. In a larger one, surges that follow each other pause storing for at most 45 s.

**Test.** `TestRestartedHostIsNotPausedForGoodBySurgesThatFollowEachOther`. The tester's script now waits 0 s.

**Cost.** A surge of over 45 s shares a large fleet with about 96 fetches.
