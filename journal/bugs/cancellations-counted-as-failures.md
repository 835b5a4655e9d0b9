# Cancelled timers made the cluster's state `failing`

Found by an independent tester (a model) of a sale. Each seat hold queues its release with a delay, and a payment cancels that. With 8 of 10 paid, the state was `failing` and the critical alert's series counted 8 errors.

**Cause.** `Platform.Cancelled` was classified like a handler's error.

**Fix.** It has the outcome `cancelled`, which is in neither term of the state's and the alerts' ratios. `burst replay --failed` made the same mistake: after an outage it would also have released every paid seat,
and run the orders that a closed URL had ended. It now leaves cancellations out and says how many, and `--cancelled` selects them. `burst invocations --failed` still lists them.

**Tests.** `TestCancellationIsNoFailure`, `TestQueue` and `packaging/alerts_test.yml`.
