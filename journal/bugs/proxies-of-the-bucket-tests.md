# The proxies of two bucket tests made them fail by chance

**Found by** CI, and traced by an independent tester (a model).

**`TestBucketReadsStayWithinTheBound/truncated`** reported 8,202 new bytes in the second upload of a version. Its proxy truncated every fifth response by a counter that all requests share, so
about one upload in 200 had an object truncated six times in a row. The store then rightly has the chunk uploaded again. The proxy still damages every fifth response that it counts, but never two in a row
for one object. The case with HTTP errors had the same flaw.

**`TestBucketOrigin`** exceeded its 2 minutes on a busy machine. Its proxy called `ListRoots`, which asks every shard, for each of over 5,000 uploads, and so triggered
[the repetition of batches](slow-bucket-multiplied-uploads.md). Sampling the intent every 100 ms would have checked less. Instead the requests that wait share one call that starts after their arrival.
An upload whose request has been cancelled by then is not counted, since the other attempt of its batch has succeeded and the intent may end.
