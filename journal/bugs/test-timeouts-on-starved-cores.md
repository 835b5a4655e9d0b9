# How far some slow tests are from their timeouts

**Found by** runs on overloaded cores, in which two tests timed out and another took a minute. All figures are with `-race`, on a shared virtual machine. No test or limit was changed.

| Test | Passes | Fails |
| --- | --- | --- |
| `TestTrustDiskIsNeitherAdvisedNorAppliedForAnEmptyReplica`, `-cpu 1` | 35 of 35 with 28 copies on one core | with 48 copies, at the cluster's start |
| `TestLargeCommandsReplicateBesideSmallOnes` | in 7 s on one core, and in 42 s with 3 copies there | 1 of 6 copies on one core |
| `TestUnfetchablePageEndsOnlyTheSandboxesThatWait` | 6 of 6 copies on two cores, in 101 to 108 s | not seen |

- The first fails in the set-up that all cluster tests share. The logs show stores that stay in discovery, whose rounds time out after 1 s, which is 20 ms of CPU at that load.
  The state does not persist: with such a load for only the first 50 s, 8 of 8 runs passed. The first guess was a race between the start and the isolation of a store, but
  those steps passed over 3,700 runs without `-race`, with up to 60 copies on one core.
- The second is described in [large-commands-under-the-race-detector.md](large-commands-under-the-race-detector.md).
- The third spends its time in the build, mostly on compression, which has no timeout. The steps after it, with timeouts of a minute, took at most 0.7 s together.
