# Deploys filled the stores' disks

An independent tester (a model) deployed 48 MiB functions to stores with 768 MiB disks. Deploys were acknowledged while invocations got 429
for space, and at last the disks were full, so that not even a deletion could commit.

Only results were checked against the reserve. A store now refuses new chunks one margin before it would refuse
invocations. It reads the free space under the lock of the append, so parallel uploads cannot pass the limit together. Once a majority cannot be
reached for that reason, the deploy fails at once with the cause. Collection also frees the emptiest segments first, because on a full disk the first
rewrite failed and ended the pass.

`TestUploadLeavesTheReservedSpace` shows it. The tester's case was rerun and passes.

The first version applied that limit to repair too. A later tester (a model) showed that a store with a third of its disk free then never replaced a
damaged chunk, and that drains waited for it. The audit's recovery, which reads only chunks of live versions, may now go to half a margin above the
reserve (`TestStoreWithoutRoomForDeploysRecoversLiveChunks`).

Cost: up to 1 GiB of each disk cannot hold chunks. The chunks of a refused deploy stay until they are collected.
