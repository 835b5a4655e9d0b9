# A gateway without stores held reads for their whole wait

- **Found by** a rerun of a script by an independent tester (a model): a node returned with another cluster's disk, and 3 of 60 reads
  that were retried on random gateways had no result after 10 s.
- **Cause:** that node's gateway looked for a leader during the whole `wait`, which can be 15 minutes, and a second more.
- **Fix:** a read that cannot be sent gets 503 at once if the gateway has no lease, the condition that also fails `/healthz`. With a
  lease it still waits through an election. Submits and calls between functions are unchanged.
- **Test:** `TestReadWaitsForALeaderOnlyWithALease`.
- **Cost:** during an outage of all stores, clients repeat their reads instead of waiting in a gateway.

## Dropped packets

- **Found by** two independent testers (models) of that fix: on an isolated gateway, 30 of 30 reads with `wait=60s` took 61 s.
- **Cause:** the lease was consulted only when a call could not be sent, and a call on a connection that drops packets counts as sent.
- **Fix:** a leader replies to a read at once, even if it then waits for the result. A read without that reply now checks the lease each
  second and before each further try, which also ends one that arrived before the lease expired. Refusing every read without a lease
  was rejected, because shards can have leaders while the directory has none.
- **Tests:** `TestUnansweredReadEndsWithinASecondOfTheLease`, `TestAnsweredReadWaitsForTheResultWithoutALease`.
- **Cost:** such a 503 takes a second. A read that the leader had answered before the cut can still take its whole wait.
