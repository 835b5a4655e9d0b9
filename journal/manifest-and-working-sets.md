# Manifests and working sets

## Problem

A cold start should need few serial fetches and only the pages that it touches. Repacking those pages
creates a second copy of the version's bytes, written later and by another host, that the manifest's chunk
hashes do not cover. A bug in that host must not be able to change a function's memory.

## Verifying packs

| Option | Cost on a cold start | Verdict |
| --- | --- | --- |
| Trust the packer | none | The version ID would no longer fix the bytes. |
| A hash for each page in the manifest | 2.4 MB for 300 MiB (computed), twice a working set | Too large. |
| A Merkle path in each pack | about 6 kB on a 26 kB pack (estimated) | Repeats the upper levels. |
| One Merkle proof for the whole set, in its index | 1,297,495 stored bytes for 1,228,800 bytes of incompressible content in 256 runs: 5.6%, framing included | Chosen. |

Each page is then hashed once on arrival. Opening and installing that 3 MiB set from memory took 7.3 ms
and 21 ms of CPU (`BenchmarkOpenWorkingSet`, a shared 32-core EPYC virtual machine). In the profile, page
hashing was the largest part, just ahead of the kernel's zeroing of new pages and then decompression.

## Serial fetches

Opening takes two: every root in parallel, then one subscription to the tree, the indexes and the packs.
The first restore waits for 4 MiB of packs. Starting earlier would turn each page into a FUSE round trip.

The chunk table first rode at the end of that subscription. With 16 KiB chunks it is 0.75 MB beside a
working set of 1.0 MB, and no start needs it, so it now follows the first fault. Cold p99 start on real
machines was 247 ms before (128 hosts) and 93 to 172 ms after (512 hosts). Other changes and the fleet size
differ between those runs, so this one's gain alone is not known.

Installing packs in order of arrival instead of index order made no measurable difference on the shared
machine: 24 MB to 6 hosts took 619 and 600 ms before, 592 and 733 ms after. It stays because one slow stripe
cannot hold up the others.

## Recording

The trace is the list of READ requests on a fresh volume with readahead off, so it is exact.

Two assumptions were wrong.

- *A copy that is idle has resumed.* A Go function is checkpointed inside its poll for an event, so it was
  idle before it had run an instruction, and its first working set had 6 pages. Without a warm-up event
  every cold start made about 800 serial faults. `aws-lambda-go` answers a malformed client context with an
  error before it calls the handler, which gives a dry run through its whole HTTP path. The build sends one
  only if the executable links that loop. A program that links it and polls with a second client of its own
  would run its handler; no way to exclude that from the file alone was found.
- *One run shows the working set.* After one warm-up run, 24 further copies added 2 pages for Python, 2
  for Node and 60 for Go, up to 22 of them in one copy.

Faults in a cold start of `payment`, six starts each, 16 of them on key-dependent pages:

| | Before | After |
| --- | --- | --- |
| No warm-up event | 775-818 | 112-114 (dry run in 24 copies); 16-20 once learned |
| Warm-up event | 30-32 | 22-27 (24 copies) |

## Learning from traffic

The page cache hides every use of a page after the first, so faults alone cannot tell a common page from a
key-dependent one. The learner evicts the pages of its first sample, lets another restored copy fault, and
keeps the intersection. A reused sandbox cannot be a sample, since it has private copies of what it wrote.
In `TestWorkingSetIsLearnedWithoutKeyedPages` each invocation reads 2 MiB of common and 8 MiB of keyed pages.
The price is two slow invocations per learning host: rereading a 160 MiB file took 1.2 to 1.3 s each time
on the loaded machine.

Three samples of 3 s were too slow for a version that is deployed in a burst. A first sample of up to 2 MiB
is now published as it is, which bounds the bloat by that size. A fixed 3 s sample also cut a slow lone
invocation short: 1,969 pages were learned where a faster run gave 10,800. A sample now ends on time only
when other invocations overlap it. Hosts wait a random, exponentially weighted delay before they publish,
so that about one of them uploads; that was not measured.

## Large working sets and disk-heavy functions

These figures are from an otherwise idle 32-core EPYC virtual machine with 1 Gbit/s links, three runs each.
`burst bench broadcast --hosts 8 --slots 2 --working-set-mb N --hold 1500ms --seed 3`:

| Working set | One link | Delivery, one subscription | Delivery, first 96 chunks alone | Start p50, the same two |
| --- | --- | --- | --- | --- |
| 3 MB (4.2 with the runtime) | 24 ms | | 137, 140, 147 ms | 71-76 ms |
| 24 MB | 192 ms | 493, 367, 288 ms | 302, 303, 303 ms | 206-311 ms; 230-250 ms |
| 100 MB | 800 ms | 1,887, 989, 1,045 ms | 1,013, 1,016, 1,036 ms | 844-866 ms; 820-889 ms |

24 MB takes 1.58 times the link's time, which misses the goal of 1.5. Asking for the head first removed the
slow runs but did not bring the start forward, as had been expected. The restore did begin early. It then
touched a page that the warm-up had touched only late, and waited for nearly the whole set. A fault on a pack
that has not arrived now fetches it at fault priority. On the shared machine (6 hosts, one run each), the
slowest start at 100 MB fell from 1,030 to 494 ms; at 24 MB the median fell from 207 to 157 ms and the slowest
rose from 257 to 280 ms.

A Python handler that reads files of its package, on 4 hosts with empty caches; time inside the handler:

| Reads | Cold | Warm | One link needs |
| --- | --- | --- | --- |
| One file of 160 MiB that compresses by 2x, outside the working set | 1,441-1,483 ms | | about 680 ms |
| 2,000 files of 20 kB, with a warm-up event | 363-400 ms (580-599 for the whole command) | 307-350 ms | about 170 ms |
| The same without one | 3,498-3,707 ms | | |
| The same once a working set is learned | 395-464 ms (496-556 for the whole command) | | |

The two invocations that the learner sampled took 1,368 to 1,581 ms.
