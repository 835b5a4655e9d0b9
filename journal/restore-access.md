# What a restore brings back

## Problem

A restore revived tokens that had been revoked after the backup, and reopened URLs that had been closed, without a word. It also
ran 8 handlers at once of a function with `--max-concurrency 2` (simulated, four shards).

## Access

Nothing in a backup can show what happened after it, and the old cluster may be gone.

| Option | Verdict |
| --- | --- |
| Keep everything and print a warning | The leak stays the default. |
| Refuse to restore without a choice | Breaks a recovery script at the worst moment. |
| Suspend tokens until an operator resumes them | A new state for tokens, for the API and for the dashboard. |
| **Remove all that `--keep-access` does not name, and list them** | Nothing is lost, because the file is unchanged and the restore can be repeated. |

The URL is removed from the shards as well as from the catalog, whose copy arrives only after a shard has begun to serve, and from
every retained version, so that a rollback reopens nothing. Each store is restored by a command of its own, so different lists
would give replicas with different first states. The list's hash is therefore part of the cluster's identity.

## The cap

The shards are copied one after another, each perhaps while it holds all tokens. Copying them at one instant would need a barrier
across groups. Instead the restore empties the token accounts and marks each capped record, which then waits for a token before it
gets a slot. Treating every record without a slot that way needs no mark, but a failover could then accept more than the cap.

## Two fault kinds for `burst verify`

With the binary of 2f3ee6b, `all:rollback-ungrown` loses 86 accepted invocations and never recovers, and
`store:drop-results-and-wipe` loses 1,852 (seed 1, one machine). The second took three tries. It found nothing while the intact store
could win the elections, so that store is now paused first. It then found nothing because the wiped store replayed the whole log and
so got a correct state; 3,000 events of 15 kB make every shard compact. `store:rollback-ungrown` did not catch that binary's
brief 404s in two runs.
