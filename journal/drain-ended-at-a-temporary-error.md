# `burst drain` ended at the first temporary error

**Found by** an independent tester (a model), as a lead.

**Symptom.** While all stores restarted, the command exited with 1, after a 503 or a refused connection, long before its `--timeout`.

**Cause.** It returned the first error of its request and of its polls of the status. `invoke` and `deploy` retry in the client, and no other command polls the status of an operator's cluster.

**Fix.** It repeats both until `--timeout`, and prints the error. It still fails at once if no gateway has ever answered, because the endpoint may be wrong.

**Wrong guess.** The first design repeated every request. But a drain of a store that is down declares its disk lost, and a repeated request could succeed just before that store has restarted. So the request is not repeated while the status shows that store as down, and the error says why.

**Tests.** `TestDrainRetriesTemporaryErrors` failed without the fix. `TestDrainDoesNotRepeatTheRequestForAStoreThatIsDown` covers the exception. The former failed once when the last poll coincided with the timeout, so a timeout now always returns its own error.

**Cost.** In a lasting outage, the command fails only after `--timeout`. The Go client exports `IsTemporaryError`.
