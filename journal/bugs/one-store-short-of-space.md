# One store that lacked space refused all work, and added stores freed nothing

**Found by** independent testers (models) of the known limits and of the stores.

**Symptom.** With 100 MiB free on one of three stores, 570 of 570 new invocations got 429, although the fault model covers a full disk.
After three more stores joined, one store's results fell from 239 to 117 MiB and its free space did not change.

**Cause.** Admission took the minimum over all stores. A replica that moves away leaves a range deletion, and only ranges inside the current
generation were compacted.

**Fix.** While every active store answers, the disk with the least space is left out of admission, and that store
[falls behind](store-fills-its-disk.md) as a failed one does. Its `--result-quota` still counts, since that is a setting and no fault.
Draining stores do not count. The other generations of each group are compacted too.

**Tests.** `TestOnlyTheFullestDiskIsOmitted`, `TestOneSmallDiskFallsBehindAndCatchesUpAfterExpiry`.
`TestOneSmallDiskRefusesNewWorkUntilResultsExpire` encoded the bug, and `TestTwoSmallDisksRefuseNewWorkUntilResultsExpire` replaces it. A first replacement stopped
another store instead; the leaders then kept their logs for it, and results waited for expiry. The old bound, that expiry frees half of the results, depended on how many had
committed by then. A second one, that the disk regains half of the tables' peak, was found weaker by a second reader (a model): it counted from the least free space, so the end of one
compaction could meet it. The present one counts from before the first result. Apart from at most five log files, the disk must get back all but 16 results' size, and in any case half of all that were
accepted, within one timeout. The old bound allowed 35 to 38 to remain. Five was too few, since each shard's log keeps its first entry. The first cases were run again: 521 of 522 accepted, with one 503; and 771 to 898 MiB free.

**Cost.** Results that are saved meanwhile have two replicas, as during any store's failure.

**With four or more stores**, one that lacks space keeps its replicas, and that is left so. The status names it and is not fully replicated, nothing is refused, and `burst drain` moves them
(`TestStoreWithFullDiskCanBeDrained`). Moving them unasked would add a share of the results to disks that, if they are equal as the manual asks, are nearly as full.
