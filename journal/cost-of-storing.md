# The CPU time of storing a version

## Problem

A host spent 10 to 16 ms for each MB that it stored, against 2.8 in a microbenchmark with extents of 1 MB. The goal was 5. **It is not met.**

## Where it goes

`BenchmarkFill/through_owners` with four hosts and chunks of 5 kB, on three cores of a shared Xeon virtual machine. The figures cover both ends, for each MB received.

| Part | ms | What would remove it |
| --- | --- | --- |
| `pwritev`, mostly new pages of the page cache | 1.9 | `O_DIRECT`. But owners relay, and installers read, what has just been written. |
| SHA-256 on receipt | 0.8 | Nothing |
| SHA-256 on reading from a disk | 0.8 | A checksum |
| TCP, TLS | 1.3 | Nothing |
| Copies | 0.7 | Decoding messages in place: about half |
| `pread` for each chunk | 0.45 | Extents |
| Maps, allocation, collection and scheduling for each chunk | 3.5 | Extents |

## The checksum

A host's cache now keeps a CRC-32C of each chunk in its index, computed from the bytes that matched the SHA-256. A read that matches it is not hashed again, which
spares every relay, local fault and installation. The checksum is not on the disk, so a stale or misplaced record cannot match it, and after a restart reads use the hash again.
A host still hashes all that it receives, and stores always use the hash. An index entry grows from 56 to 64 bytes.

With 32 hosts, one run each, `through_owners` went from 12.4 to 10.4 ms and from 50 to 67 MB/s. `from_owners` stayed at 10.4 and 10.3 ms, and at the link's 122 to 124 MB/s.

## Not built

- **Extents.** The table says that they would reach about 6 ms, and 4.5 with `O_DIRECT` (inferred). A chunk's hash selects its owner, its store and its read budget, so an extent needs another routing key, and
  faults need an index into it.
- **Fetching what a faulted page points to.** A prototype halved the overhead of lookups on three hosts, where its 800 further chunks shared messages. In a cell of 64 each goes to another owner, and costs about as
  much CPU time as a fault (inferred). [Added work slows the faults of lookups](awaited-versions.md), so it needs a run on many machines first.

A later profile of `through_owners` on four hosts had 8.3 ms for each MB and was flat: receiving 2.3, of which decoding 0.8; serving 2.2; writing 1.6; SHA-256 1.2; starting fetches 1.2; ending them 1.0 (the parts include the
benchmark's setup, so they add up to more). No local change would save over a tenth. Hosts now [install a new version ahead](extracted-data-files.md).
