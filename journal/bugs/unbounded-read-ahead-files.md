# The number of read-ahead files had no limit

An independent tester (a model) of the clients noticed, by reading, that a gateway spools a deploy's body before the deploy queue admits it.
No failure was shown on a running system.

**Cause.** The bytes were bounded: read-ahead counts towards the rule that all spools take no more than stays free. The files were not.
While the catalog was slow, each HTTP/2 stream with a deploy token opened one, and a connection may have 100,000 streams.

**Fix.** A gateway holds at most 768 spools, twice what a full deploy queue can need, and answers 429 beyond that.

**Test.** `TestNumberOfSpoolsIsBounded`.

**Left as it is.** What was read ahead is copied into the bundle's spool, and counts twice until the deploy ends. On a nearly full disk
that can cause a 429, after which a retry needs no read-ahead if the catalog has recovered.
