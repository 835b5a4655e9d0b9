# An evicted upload got 408

**Found by** a developer (a model), while measuring [displacement](valid-uploads-suspend-displacement.md).

**Symptom.** Of 3,600 slow uploads of 3.4 MB that exceeded a gateway's memory for events, 20 to 40 got 408, long before the read timeout. The others that were cut off got the
retryable 500. boto3 does not retry a 408.

**Cause.** An evicted upload can still read what has arrived. If its buffer then has to grow, it is shed, which releases its lease. `endTransfer` reported no eviction for a
released lease, so the aborted read looked like the client's timeout.

**Fix.** `endTransfer` reports the eviction of a released lease too. It has no cost.

**Test.** `TestReleasedTransferReportsItsEviction` fails without the fix.
