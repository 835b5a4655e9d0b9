# The machine's lack of memory was blamed on a sandbox

**Found by** an independent tester (a model) as two leads from the code. Tests then showed both.

**With cgroup v1,** a group read a file larger than its limit, and was then killed for a parent's limit. The kill counted as its own, so the result would be the function's
"out of memory" in place of a rerun. `memory.failcnt` also counts the refusals that reclaim resolves.

A kill is now the group's own only if the group has had an OOM notification that its parent has not. `TestReclaimedPageCacheDoesNotMakeAParentsKillTheGroups` uses real cgroups, and fails
without the fix. It costs two descriptors for each group and one read for each invocation. A kernel without `cgroup.event_control` keeps the old rule. No machine-wide kill was caused.

**With cgroup v2,** the headroom ignored `memory.high`, so a host admitted runs that the kernel would throttle. It now ends at the lower of the two limits.
`TestHeadroomEndsAtTheLowerOfMemoryHighAndMemoryMax` fails without the fix. It reads plain files, and the throttling itself was not reproduced.
