# Three limits of the stores, and why they stay

These are arguments. Nothing was built or run for them beyond what is linked.

**A completed ID gets 503 from a saturated store.** Take two runs in which the shard answers after 70 ms: in one the ID is complete, and in the other it is new. Until then the gateway has the same inputs, so it does the same in both.
Promise 1 needs an answer to the new ID within 50 ms, and the only true one is 503. [Waiting was built, and undone](bugs/decisions-of-large-and-known-requests.md). A result cached in the gateway would narrow the case, but not for another gateway.

**A change without an ID that a proxy delays or repeats counts as new.** Its bytes and its time of arrival equal those of a request that a user has just sent. No server can accept one and refuse the other.
Refusing both, or redirecting both to an ID, is a fix for the native API, and breaks every plain client that follows the manual. It [was not made](changes-without-an-id.md); [the cases that a gateway can see](bugs/change-order-and-scope.md) are fixed.

**Three of six stores that lose their disks together can lose chunks.** A chunk has three replicas, so some three disks hold them all, and the same loss takes shards' results. Any number of replicas has such a fault.
The hosts' copies [repair it](repair-from-host-caches.md) once a version is stored, and the status names a version that is lost. The building host could keep the chunks that it uploads, which would narrow the time after a deploy. That was not tried:
it writes each deploy to one more disk, displaces that host's cache, and ends with its next eviction. Zones or an S3 origin avoid the case.
It breaks no promise: the fault model has one node or one zone, and a chunk's replicas are in three zones however many stores each has (`tree.RankStores`).
