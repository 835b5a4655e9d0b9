# A new mount dropped its first working set

**Found by** a run of the tests on two starved cores: `TestTraceIsExact` counted 5 faults instead of 4.

**Wrong guess.** The kernel had reclaimed a page between `cachestat` and the read in `pagecachetest` (see [reclaimed-pages-in-tests.md](reclaimed-pages-in-tests.md)). That interval is
microseconds, but on two overloaded cores the test failed 16 of 90 runs.

**Cause.** `Mount` returned before its server had answered `FUSE_INIT`. Until then, recent kernels refuse every notification with `EINVAL`. `storeRun` ignores errors, because a missing page is
served by a fault. A build that printed them showed `EINVAL` before each of the 16 failures. Every test that stores pages right after `Mount` was affected. On a host, a version that was opened
so early would only have had more faults. The failure in [reclaimed-page-in-a-trace.md](reclaimed-page-in-a-trace.md) may have had this cause too.

**Fix.** `Mount` calls `statfs` on the mount, which the kernel delays until the connection is initialized. The call runs on a notifier thread, like every other that waits for the process's
own server. `TestTraceIsExact` is unchanged, and passes 360 of 360 runs with six copies on two cores.

**Test.** `TestNewMountAcceptsNotifications` failed 20 of 20 runs without the fix.

**Cost.** One request for each mount.
