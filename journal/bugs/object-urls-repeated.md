# `URL.createObjectURL` returned the same UUID in every copy

Found by an independent tester (a model) of the clients, in six releases of Node.js.

**Cause.** Node.js keeps the bytes of 128 UUIDs in a cache. The bootstrap makes the public `randomUUID` functions bypass it, but
`internal/url` calls the internal one. If initialization had created an object URL, every copy continued in the same cache.
A search of the built-in modules of Node.js 18, 20, 22 and 24 found no other user of that cache.

**Fix.** The first call in a copy discards 128 UUIDs, which refills the cache. `crypto.randomInt` already worked that way, and both now
use one wrapper. The cost is those 128 UUIDs, once in each copy that creates an object URL.

**Test.** `TestNodeCopiesDrawUniqueValues` got 1 distinct URL from 200 copies before the fix.
