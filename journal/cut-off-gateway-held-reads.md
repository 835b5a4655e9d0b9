# A gateway without stores held reads for their whole wait

- **Found by** a rerun of a script by an independent tester (a model): a node returned with another cluster's disk, and 3 of 60 reads
  that were retried on random gateways had no result after 10 s.
- **Cause:** that node's gateway looked for a leader during the whole `wait`, which can be 15 minutes, and a second more.
- **Fix:** a read that cannot be sent gets 503 at once if the gateway has no lease, the condition that also fails `/healthz`. With a
  lease it still waits through an election. Submits and calls between functions are unchanged.
- **Test:** `TestReadWaitsForALeaderOnlyWithALease`.
- **Cost:** during an outage of all stores, clients repeat their reads instead of waiting in a gateway.
