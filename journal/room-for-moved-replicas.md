# Room for moved replicas

**Problem.** Removing one of four stores adds a third to the data of the others. If that takes two of them below the limit of admission, [the repair stops the cluster](bugs/moved-replicas-filled-the-other-stores.md).

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Outcome |
| --- | --- |
| A receiver stops at the limit of admission when it is no voter | A store that returns is a learner too, and so is the replacement of a disk. Both must become as full as the others, which may be at that limit. A dead store's replica is also removed before its successor has caught up, so the configuration does not tell a move from a repair. |
| The same, but no fuller than the fullest other store | Equal disks differ by noise, so it needs a tolerance, by which the stores then outbid each other. |
| An undo for drains | It changes the rules for a removed store's disk, on which recovery rests, and does nothing for a takeover. |
| **Forecast before the directory changes** | A store that is down and active is a state that three stores have anyway. No transfer changes. |

## The rule

Each store reports the size of every state, from its collection of payloads. For a store that would hold more shards than now, the forecast takes their sizes from its free space, and raises its reserve for the new tables.
It is **short** if admission would then refuse a function that had all the data, which needs a sixteenth of it as room, and **exhausted** if it would be below its reserve. The quota gets the same test with the mean bytes of a shard's results.

A move is held if two stores would be short, or one exhausted. One short store is allowed, because admission ignores the fullest disk, and because a replacement must be able to become as full as the two that remain.
That exemption [was too wide](bugs/one-short-store-was-exempt-too-often.md): it now covers one disk in the cluster, and a quota only if another is as full already.

The drain of a store that is down is let through while a group has no leader, because it can be what ends that group's wait.

## Limits

- Chunks that a store would add count only beyond a quarter of its margin ([why](bugs/room-for-a-move-counted-no-chunks.md)).
- Results that arrive during the move are not counted, nor is the part of a state in memtables.
- A transfer that is under way counts twice, so a drain just after another change may be refused until that has ended.
- A store of cluster version 7 reports no sizes, and decides as before when it leads the catalog or the directory.
- Adding a store is not checked. One that is too small falls behind, as any full store does.
