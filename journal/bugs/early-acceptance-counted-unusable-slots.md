# An early acceptance counted slots that it could not use

**Found** by reading. A store accepts an arrival after 5 ms without a scheduler's answer [if 256 slots are free for each shard](../slow-machines.md#changes). It counted slots that other functions had reserved, and slots without memory.
Up to 256 arrivals in each shard were then accepted, and waited for a slot, in place of a 429. No reservation was broken, because the scheduler still decides the slot.

**Fix.** A cell's summary has the slots and the memory that are free beyond all reservations, and its answer has the memory that it counts for the function. A version without a recent answer counts with its limit.

**Cost.** A scheduler of the release reports neither, so until the schedulers are upgraded an arrival waits 17 ms, as it did in the release. That later acceptance still needs no evidence of room.

**Tests.** `TestFreeSlotsLeaveOutReservations` and `TestFreeSlotsAreLimitedByTheFunctionsMemory`. It was not shown on separate processes.
