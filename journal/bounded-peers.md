# A bound on peers, and searches after a restart

## Problem

On 2,000 hosts at `56da41de`, [each host connected to the whole fleet](bugs/a-host-connected-to-the-whole-fleet.md). The stores had restarted after the deploys, and nine in ten hosts had just joined.
Each store answered 270,000 to 990,000 demands for a search, beside 60,000 first reads, and a host received 3 kB in a message.

I had first blamed the striping of small versions, as [the earlier sale](sale-with-searches.md#why-it-collapsed) did for its four cores and 2,600 descriptors. But that was also measured after a restart of the stores.
In [the simulation](slow-owners.md#the-simulation), the restart alone multiplies the messages of storing ahead by 13.

## Options

| Option | Verdict |
| --- | --- |
| A small version comes whole from the origin | Not built. Its reader becomes the holder, so a later start elsewhere redirects hundreds of owners to that one host. Avoiding that takes a second read of every small version. |
| A small version uses few stripes | Not built. Every reader needs its size before the first fault, and versions share most of their chunks. |
| A host owns a range of stripes, and so has two parents instead of 16 | Not built. It changes every owner in an upgrade, and a join moves several times as many stripes. |
| Cheaper handshakes | Not built. They would only postpone the collapse. |
| **The plan names a host that has the version** | [The scheduler](bugs/every-new-host-stored-at-once.md) does that, and it is what makes a small version one peer and a few messages. |
| **Only a stripe's owner and backups leave the cell freely, and other connections open at a limited rate** | Chosen. |
| **Searches before first reads stop while they find nothing** | Chosen. |

## The rules

- A search covers up to 32 other cells only from a stripe's owner or backup in the top cell, and three from those of other cells. Before a first read it opens no connection except to the two alternates.
- Hedges, fallbacks and storing ahead may each open 64 connections at once, and then two a second. A fetch without one waits. Idle connections close after 30 to 60 s, as before.
- That limit is also how a host that is itself cut off or slow stops trying the fleet. It needs no diagnosis.
- A stripe whose owner and backups have all departed is exempt. After a fleet has shrunk that is most of them, and a fill took 12 s instead of 1.1 without the exemption.
- Storing ahead takes a source for stalled after 10 s instead of 2, and never hedges to the origin.
- Large cells raise the trees' fanout from 4 to 16, which saves a level. With 32, the simulated broadcast took 1.53 times its bound, above the test's 1.5. I did not measure the gain alone.

## Searches

**Simulated** with 56 hosts that each store two versions of 500 kB after a restart, one run each. The first two rows had versions of 1 MB.

| Rule | Healthy: s; messages a host | One in seven ten times slower: s |
| --- | --- | --- |
| Before, with or without hedges | | With slow and unreachable hosts, the simulation had not ended after 30 s of real time |
| Searches for storing ahead share messages for 100 ms, and take no room in the window | 1.9; 4,900 | Not ended after 45 s |
| That, 500 ms for a silent straggler, and 15 in 16 are skipped after 16 empty ones of any version | 1.1; 2,300 | 24 |
| That, with one sample in 5 s | 0.8; 1,900 | 22 |
| **16 start at first, each find permits 8 more, and 8 empty ones leave a sample in 5 s** | 1.0; 1,400 | 4.1 |

Skipping alone failed for two reasons. All of a host's first searches began before any had ended, and saturated the slow hosts. And a backup that found the chunk at its owner, which had just read it, counted as a find.

**Cost.** A host whose recent searches were empty reads a chunk from the origin although another host may have it, at most once for each restart of a store. A fault still asks two hosts. Fleets of up to 16 hosts search as before.

## Result

**Simulated**, one run each. In `growth`, nine in ten hosts join within 10 s, and each stores a shared version of 5 MB and two small ones.

| Load | Build | s until half; all had finished | Messages a host | Peers: median; most |
| --- | --- | --- | --- | --- |
| `restarted`, 112 healthy hosts | Before | 2.4; 2.5 | 7,800 | 74; 79 |
| | After | 0.8; 0.9 | 1,400 | 73; 78 |
| `growth`, 160 healthy hosts in cells of 20 | Before | 6.9; 11.3 | 8,600 | 127; 152 |
| | After | 6.4; 11.2 | 2,200 | 91; 116 |
| `growth`, 300 healthy hosts in cells of 25 | Before | Not ended after 110 s of real time | | |
| `growth`, 500 hosts with all faults in cells of 25 | After | 15; 26 | 3,200 | 139; 202 |

Peers are all that a host has ever dialled, under every plan of the growth. The bound is a rate and no count, so it is the cell, the parents, and what the last minute admitted. The simulation has not run with 2,000 hosts.

Without a named host, a chunk of a small version is still a message of its own on each hop above the cell.
