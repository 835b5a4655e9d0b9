# Retrying asynchronous invocations

## Problem

While a mail server was down, 47 tickets were never sent. Each `Event` invocation failed once, its error was the saved
result, and its event was deleted with its record.

## Where a retry lives

| Option | Verdict |
| --- | --- |
| Save each failure, and submit again under a derived ID | The first ID would show an error although the work later succeeds, and `aws_request_id`, the handler's idempotency key, would change. |
| A timer on the host | Dies with the host, and holds a slot for minutes. |
| A state of the record (adopted) | One more command. The count and the due time are replicated, and one result is saved. |

A record that waits for its retry is what a restored record already was: one without a slot or a token. Both now take the
same path, and the restore is the case of no delay. The due time is wall time, which may only make a retry early or late.
Attempts that the platform may spend are counted apart, or two retries would leave four of six.

Only Lambda's `Event` type is retried. A native submit without `wait` is how clients poll, and they expect an error in
milliseconds, not after three minutes.

The coordinator's simulation runs 50 seeds with half of all handlers failing, and checks at every commit and start that no
retry is early, none is skipped or added, and the cap holds.

## Events and replay

A failed invocation's event goes into its result's bucket, so the same range deletion expires both and the quota counts it.
A flag in the command says so, because replicas that replay an older log must reach the same checksum.

"Once each" needed no mark on the failed invocation, which would be a second commit on another shard. The replay's ID is a
hash of the failed one, so a repeat joins it. That left one hole: a bucket lasts up to 1.5 retention times, so an event could
outlast its replay's result and run again. An event older than the retention is therefore withheld.
