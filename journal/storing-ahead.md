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

## What it costs

`burst bench silent --starts 6000` on 30 two-core virtual machines (AMD EPYC), three versions of 75, 134 and 118 MB stored. One host received
318 MB in 26 s, in messages of 192 kB, and relayed 234 MB. Above idle, its process used 4.8 s of CPU, 15 ms for each MB, and the machine
10 s with its network tunnel. Origin reads were 1.0x.

| Extrapolated: 100 deploys a day | 110 MB of new chunks each | 2 MB each (an assumed small function) |
| --- | --- | --- |
| Received, written and relayed by each host with room | 11 GB, 0.1% of a 1 Gbit/s link | 0.2 GB |
| Its CPU time | 165 s in the process, 350 s in all: 0.2% of two cores | 3 to 6 s |
| Its disk | The current versions; replaced ones fill the cache and go first | The same |
| 2,000 hosts | 22 TB a day, and 4 to 8 cores | 0.4 TB |

## Reading it back

After a minute of silence the chunks are not in the page cache. A subscription read runs of adjacent records one after another, but a
ranked list has few such runs. It now announces 32 reads to the kernel and then makes them, which is also less code. Alternating runs of
`silent`, p99 start / p99 overhead in ms: 70 / 307 and 74 / 268 before, 78 / 233 and 44 / 174 after.

## An idle host stores at the rate of its link

At 100 Mbit/s, three versions of 320 MB in all were on the hosts 26 s after their deploy, so a sale that opened sooner met nearly empty caches. The cap
protected traffic, and an idle host has none. It now applies only within a second of a running sandbox. The pacer still holds the owners
and the stores at half of their processors, and a surge still pauses storing. An explicit `--store-ahead-mbit` remains a limit at all times.

My first version also kept the cap for a second after another host's fault, and began at 16 MB/s. But each host reads the manifest by faults before it stores a version, so
the hosts capped each other. Time from the acknowledgement until three hosts had 129 MB, which the link carries in 1.03 s, with three stores on seven cores of a shared Xeon virtual machine:

| Variant | Seconds, each run |
| --- | --- |
| 100 Mbit/s | 10.2 |
| First version | 4.4, 4.3 |
| That, with all processors for the Go runtime; with the link priority of subscriptions; with rounds of eight times the size | 4.3; 4.4; 4.3 |
| That, without the pacer; with all four changes, under a heavier load of other programs | 1.8; 4.1 |
| **Only sandboxes count, and the pacer begins at 128 MB/s** | 1.7 |

`burst ready` asks the schedulers, which already have each host's share of the version, free slots and memory. It is a check and no command to fetch: the plan
fetches whatever fits, so a version that stays missing needs a larger cache or another deploy, which its message names.
