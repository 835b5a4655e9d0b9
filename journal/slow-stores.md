# Keeping commits on time

## Problem

A submit has 35 ms for its commit. Deploys, backups and Pebble's own flushes shared the disk with the log and were paced only by the link. A store that lost packets kept its
groups, because only its disk was compared with the others'.

## Bulk work follows the commit latency

One rate covers a store's chunk writes, exported and imported states, flushes and compactions. It starts at 48 MiB/s, falls by 30% in each tick of 20 ms with a commit over 10 ms,
and grows by 2% otherwise. It never falls below 24 MiB/s, so a catch-up ends on a store that is late for another reason. A store that has committed no invocation for a second does not pace.
Tables are not paced once four memtables wait or level 0 has 32 sublevels, because a write stall is worse than a late commit.

| Option | Verdict |
| --- | --- |
| A fixed rate | It is wrong for every other disk, and slows deploys on an idle cluster. |
| I/O priorities | They need a scheduler that honours them, and a cloud volume's limit is behind it. Not built. |
| Zero-filled or direct log files | 346 and 327 µs for a sync, against 361, on an ext4 without a journal. Not built. |

**Wrong guesses.** The first version paced uploads and state transfers only, and a backup on a throttled disk then had 20% 503s. The backup's shards took another code path, which was not paced.
And a second run showed most 503s before the backup began: one flush of earlier results filled the disk's budget for two seconds. With both fixed, that run went from 398 to 10 of 10,000.

## A slow store hands over its groups

A store's delay is now the sum of three means: of its writes, of its event loop's lateness, and of the lateness of heartbeats' acknowledgements on its best link. The best link is what tells
a bad store from a bad path: a lossy store has only bad links, and each of its peers has a good one. The rule for a transfer is unchanged.

Samples were first capped at 40 ms, so that one pause would move nothing. The last 503 under packet loss then came after 3.3 s, against 0.4 to 2.5 s with the cap at the failure timeout.
A store that is short of CPU can look healthy once it leads nothing, and get its groups back. That happened within ten seconds in one run of three. [A hold-down](slow-machines.md) came later, with a finer rule for loaded stores.

## Measurements

Four cores of a 32-core AMD EPYC virtual machine whose other cores were overloaded. Three stores, a gateway, a scheduler, two hosts and the generator share them. 500 calls a second of an empty Python
handler. The disk is an ext4 in memory, and in the first four rows each store may write 62.5 MB/s to it. Three alternating runs, with the share of first tries that were not accepted. The goal is 0.1%.

| During | 315b97f, % | Now, % | The operation's time before; now |
| --- | --- | --- | --- |
| A deploy of 320 MB, over 17 s | 15.1, 10.6, 3.5 | 0.25, 0, 0.15 | 15 to 18 s; 14 to 15 s |
| The flushes after 6 s of 500 kB results, over 4 s | 3.0, 24.3, 12.5 | 0.15, 0.10, 0.31 | |
| A backup right after that, over 7 s | 0, 5.6, 3.7 | 0.03, 0, 0.52 | 108 to 184 MB in 3 to 5 s; 235 MB in 7 to 8 s |
| An emptied store's catch-up of that state, over 10 s | 0.04, 0.02, 0.02 | 0.02, 0.02, 0.02 | about 2 s; 4 s |
| One store at half its CPU, over 10 s | 1.15, 1.51, 0.58 | 0.56, 0.30, 0.80 | |
| 5% packet loss at one store, over 15 s at 100 calls a second | 1.79, 1.26, 2.72 | 0.46, 0.33, 0.20 | |

The goal is met in every run only for the catch-up, where it was met before. The refusals under packet loss come before the handover, in the first 2.5 s, whereas before they lasted throughout.
The pacing of uploads alone, one run each with 125 MB/s and without a limit: 5 and 9 of 8,000 without it and none with it, for deploys of 12.4 and 12.1 s against 15.1 and 13.3 s.
Nothing was measured above 1,500 calls a second, where compactions need more of the shared rate.

## A lost packet cost 200 ms

Handing over is too late for the requests of the first second, and a decision has 35 ms. The cause of each of those 503s was one lost packet: a stream of batches has few packets in flight, so Linux waits for its least retransmission
timeout of 200 ms. Since Linux 6.15 a socket can lower that (`TCP_RTO_MIN_US`), which also shortens its delayed acknowledgements. The streams between stores, and those of submits, now ask for 5 ms.

Four cores of an overloaded 32-core AMD EPYC virtual machine with a tick of 4 ms, 500 calls a second for 10 s. From the second second on, nftables drops 5% of the packets to and from each port of one store.

| Variant | 503s of about 5,000 | p99 of a call, ms |
| --- | --- | --- |
| Before | 19, 54, 69; 761 in a run that followed other faults | 16, 200, 13; 116 |
| The short timeout alone | 5, 4, 4 | 551, 193, 367 |
| **And lost segments count toward a link's delay** | 0, 1, 0 | 22, 20, 21 |

**Wrong guess.** I expected the timeout alone to be enough. It hid the loss from the detector, whose heartbeats were no longer late, so the store kept its groups, and its streams to the hosts still took 200 ms for each loss.
A link's delay is now at least its share of lost segments times 200 ms, from `TCP_INFO`. Retransmissions that the receiver reports as duplicates are subtracted: beside twelve busy loops on the four cores those were 45 of 46 and 66 of 67, and no group moved.

The short timeout for every connection was rejected on paper. A chunk's transfer fills a queue by more than 5 ms, and 2,000 hosts would each send more bare acknowledgements.
The change was not compared on separate machines, where steal may cause more spurious retransmissions than it did here.

## When all stores lose processor time

On separate virtual machines that lost 15 to 26% of their time to steal, 1.5 to 5.8% of first tries got 503 at 2,000 a second. I suspected the deferred follower and the wait for a round. As a model, SIGSTOP stopped each of three stores independently for a quarter of the time,
in pauses with a mean of 5 ms, at 800 calls a second on four busy cores. Three alternating runs:

| Variant | 503s of about 4,800 | Mean commit of an acceptance, ms | Stores' CPU for each call, ms |
| --- | --- | --- | --- |
| As built | 18, 15, 3 | 3.0, 3.3, 3.6 | 1.53 to 1.63 |
| Both followers get every round | 15, 11, 15 | 2.6, 3.3, 2.6 | 1.66 to 1.88 |
| A round waits 2 ms at most for the last | 104, 14, 14 | 3.9, 5.4, 4.8 | 1.58 to 1.70 |
| Both changes | 9, 17, 2 | 2.5, 2.4, 3.5 | 1.74 to 1.90 |

No variant changes the 503s, so none is built. The tail is the pause of the leader itself, which is an invocation's only coordinator.

## The default number of shards stays near 12

36 would give 3, 4, 6, 9, 12 and 18 stores equal shares, and was the default for half an hour. Without a cap it cost little. With one, every call moves a token between shards through two more round trips and a commit.

| | 12 shards | 36 |
| --- | --- | --- |
| Stores' CPU for each call at 500 a second, ms | 2.7 to 2.9 | 2.8 to 3.0 |
| Calls a second of 64 clients | 1,379 to 1,438 | 1,408 to 1,563 |
| 10 clients at a cap of 20: refused, % | 0, 0 | 3.0, 0.5 |
| 20 clients at a cap of 20: refused, % | 1.0, 0.7 | 42, 13 |

Those refusals are false, since the clients never exceed the cap. By reading, an arrival has no rank at the cap's owner, so it can lose the race for a token until its deadline. That must be fixed before the default can grow.

Until then the default follows the initial stores: the least multiple of their number from 12 on, so at most 22 for up to 22 stores. Every first store then leads as many shards as the others,
where 12 shards left six of 18 stores without one, and gave one of 11 twice the load. Clusters of 3, 4, 6 and 12 are unchanged. The refusals at 14 to 22 shards were not measured.
