# `burst drain` ended at the first temporary error

**Found by** an independent tester (a model), as a lead.

**Symptom.** While all stores restarted, the command exited with 1, after a 503 or a refused connection, long before its `--timeout`.

**Cause.** It returned the first error of its request and of its polls of the status. `invoke` and `deploy` retry in the client, and no other command polls the status of an operator's cluster.

**Fix.** It repeats the polls until `--timeout`, and prints the error. A request that fails still ends the command.

**Wrong guesses.** The first design repeated the request too. But a drain of a store that is down declares its disk lost, and a repeated request could succeed just before that store has restarted.
The second repeated it unless the status showed that store as down. An independent tester (a model) of the stores lost 11 of 40 acknowledged results with it, in 2 of 2 runs: the request waits up to 10 s
at each gateway for a leader, and the store crashed after the check, while another lost its disk. That part was undone. The first request had
[the same window](drain-declared-a-live-store-lost.md).

**Test.** `TestDrainRepeatsItsPollsButNotItsRequest`. It failed once when the last poll coincided with the timeout, so a timeout now always returns its own error.

**Cost.** In a lasting outage, the command fails only after `--timeout`. The Go client exports `IsTemporaryError`.

## A replaced store

An independent tester (a model) sent a drain that was to keep the disk of a store that had been down for 125 s, while another had lost its disk. 31 of 120 results were lost, because a replaced store is removed at once,
which ends every wait for it. Such a request is now refused until the cluster is fully replicated (`TestDrainThatCannotKeepTheDiskOfAReplacedStoreIsRefused`).
