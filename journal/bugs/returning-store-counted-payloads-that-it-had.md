# A returning store needed room for the payloads that it had

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A store came back behind the log, with 504 MiB of 1 GiB free and the file of every large result. It never caught up, and the status said that it needed a reserve of 130 MiB.

**Cause.** The receiver asked for room for the sender's whole state, and counted each received byte. But the old and the new state share their payload files.

**Fix.** Stores report the payload bytes of each bucket. A bucket only grows, so the smaller of two versions is shared, and the receiver subtracts that. During the transfer it counts only the payloads that have no file.
The status now says that a shard's copy does not fit. An exact list of IDs would take megabytes for each try, and a sample could let a transfer begin that cannot end.

**Test.** `TestStoreBehindTheLogNeedsRoomOnlyForThePayloadsThatItLacks`.

**Limits.** The events of unfinished invocations are outside the buckets, and still count in full. Shared payloads still cross the network. A sender of cluster version 7 reports no buckets.
