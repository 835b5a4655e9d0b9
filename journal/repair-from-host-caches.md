# Repair of the origin from the hosts' caches

**Problem.** Any three of nine stores hold all copies of 1 chunk in 84. After their loss the status advised a new deploy, although two hosts hold every current version.

**Design.** The audit already finds absent chunks, so the hosts are its last source, for manifests too. A chunk is verified by its hash and takes the path of an upload, which is
the same code for disks and S3. Only a definite miss starts a search, never an outage. A store reads one chunk at a time, stays with the host that had the last one, and asks at
most 64 hosts for 2 s in a search; the next pass continues from there.

| Option | Why not |
| --- | --- |
| Hosts push what the origin lacks | They would have to poll it, and many would send the same chunk. |
| Ask the schedulers for the home hosts | They plan only current versions. It would shorten the first search in a large fleet, which needs one pass of 5 s for every 64 hosts. |

**Limit.** A version's repair stops at the first chunk that no host has. **Test:** `TestLostVersionIsRepairedFromAHostsCache`.
