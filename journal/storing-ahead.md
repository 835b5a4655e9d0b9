# Storing versions ahead, and releasing them

## Problem

A copy on a host's disk is worth four to five times in p99 overhead, but the cache was 1 GiB and knew nothing of versions. A deploy had
each owner hold its share, as the only copy. After 17 redeploys dead shares held 92% of a cache, and hosts that were wiped in turn took
origin reads to 3.56x in ten wipes: a share that exists once can only come back from the origin.

## One mechanism

The scheduler sends a host an ordered plan, and the host pins those versions' chunks and fetches what is missing. Two hosts store each
version, and more as space allows. Owners are only read-through caches.

| Option | Why not |
| --- | --- |
| Keep the owners' shares as a level of the plan | Each host would read the chunk table of every version to find its share: about 900 MB for 6,000. |
| Keep the calls with which one host had owners hold chunks | They need a second copy, a repeat after each restart and a release: three more messages. |
| Reference counts on chunks | A corrupt or dropped chunk, or a manifest that is already collected, makes them drift. |
| Delete a version when it leaves the plan | Accepted invocations and rollbacks would read the origin again, and a scheduler's failover would empty the disks. |
| **Mark and sweep, and evict only when space is needed** | Chosen. A restart and a repair are the same pass. |

That replaced the retention service, the adaptive reserve and its ghosts, S3-FIFO's promotion, and the files that recorded what a host had
stored. A version that is read once and is in no plan is now evicted sooner by a scan; one with traffic is in the plan.

Mistakes that tests found:

- The new generation's first version evicted the oldest segment, whose live chunks were not pinned again yet. The previous generation now
  protects its chunks until the pass ends, except where both cannot fit.
- On a full disk, eviction copied pinned chunks forward and freed nothing, without end. It now drops them, and the plan retries with a backoff.

An owner that had lost its share got a second origin read without looking for it. A bulk request that the origin redirects to its own host
now searches first. Fifteen wipes of three hosts in turn, under load, leave origin reads at 1.0x.
