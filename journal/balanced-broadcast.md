# Broadcasting a short list through owners

## Problem

[Owners](chunk-owners.md) lost to the earlier trees when every host wants one list of few, large chunks. The simulation's bound of
1.5x for 24 MB in 64 KiB chunks had been loosened to 2.4x at 100 hosts and 3.5x at 2,000. An owner sends each of its chunks 63
times, and 366 chunks give the unluckiest owner about 13 instead of 5.7.

All figures are simulated with the production planner (`go test -run '^$' -bench Simulated -benchtime 1x ./internal/delivery/tree`):
24 MB, 1 Gbit/s, 1 ms per hop, no processors. Times are multiples of the lower bound, for chunks of 5 KiB / 64 KiB.

| Design | 100 hosts | 2,000 hosts | Relayed, when a third read |
| --- | --- | --- | --- |
| Owners | 1.33 / 2.36 | 1.56 / 3.47 | 0.03 to 0.04 |
| An owner that is ahead of an even share hands the chunk to the host furthest behind | 1.15 / 1.72 | 1.28 / 2.11 | 0.04 to 0.05 |
| **The same, in groups that are smaller the shorter the list is** | 1.14 / 1.30 | 1.25 / 1.45 | 0.04 / 0.13 |
| The 16 trees, for comparison | 1.12 / 1.26 | 1.16 / 1.33 | 0.73 |

I expected balance alone to be enough. It made the uploads even (1.27x at most), but a chunk still takes 63 chunk times to leave
its server, a sixth of the whole list, and a relay or a child cell waits behind that on each of up to five hops. Groups of 16
shorten that queue. Priority for relays in the send window would too, but needs a third class in the protocol; groups are only a
route, and the levels that prevent cycles already allow one more hop.

Four other seeds gave 1.27 to 1.31 and 1.44 to 1.48, so the margin at 2,000 hosts is small. The simulation now draws hashes and
routes each chunk, where it had drawn stripes.

## Where it applies

Readers agree on relays only if they have the same list. Samples and readahead differ between hosts, so each would draw its own
relays and double its bytes. Only manifests and working sets of more than 96 uncached chunks use it. A lone reader of such a set pays one
more hop. Fills do not need it: a round gives every owner about 32 chunks, and the pacer, not a link, sets their time.

On 30 two-core virtual machines, `burst bench broadcast --working-set-mb 24` took 1,196 ms with the relays and 1,381 ms without (one run each).
One link needs 192 ms, but each host used 1.1 s of CPU, so those machines cannot show the goal of 1.3x.
