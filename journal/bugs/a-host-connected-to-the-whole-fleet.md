# Each host connected to the whole fleet

Found by the sale on 2,000 hosts, after the stores had restarted and nine in ten hosts had joined. Each host held 3,800 to 5,200 descriptors, spent 43% of its CPU time on handshakes, and stored 30 MB in 50 s.

**Cause.** A host that waited 2 s for an owner, which itself waited for the origin, took it for stalled and went to the origin too. A restarted store demands a search before each first read, and a search asked the
chunk's owner in 32 other cells. Over all stripes, that is every host.

**Fix.** Only a stripe's owner and backups search other cells, other connections open at a limited rate, and searches that keep finding nothing stop. [The decision](../bounded-peers.md) has the options and the costs.

**Tests.** `TestHostThatReachesNoPeerTriesFewOfThem`, `TestRestartedStoresCauseFewSearchesForChunksThatNoHostHas`, and against the fix's own risks `TestSurvivorsOfAShrunkFleetWaitForNoConnection` and
`TestRestartedStoresSendNoChunkThatAHostHas`, in `delivery/swarm`.
