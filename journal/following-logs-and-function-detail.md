# Following logs, and what the dashboard says about one function

**Status:** built. [docs/monitoring.md](../docs/monitoring.md) describes both.

## Logs

`burst logs` had only the tail that is saved with a result, so a run that hung showed nothing.

| Option | Verdict |
| --- | --- |
| Poll the listing and read each tail | Nothing before the result, and only 4 KiB. |
| Send all output to the stores | Every invocation pays for a rare reader. |
| **The gateway opens a stream to each host while somebody follows** | Without a follower a run pays one atomic load for each write. There is no history, so a gap is announced and not filled. |

The lines come from the same splitter as the export. A follower's buffer drops and counts, because a slow terminal must not slow a sale. The token is checked each second, so that revoking it ends the stream.

## Usable slots

The page showed "0 of 768 slots busy" for a function that could get 3. A formula in the gateway would repeat the scheduler's rules and drift from them, so the scheduler runs its own
`mayTake` until that refuses, and then undoes its counts. A test compares the figure with what arrivals get.

## Three false statements

| Shown | Cause | Now |
| --- | --- | --- |
| An outage that had ended, as "Failing" | The state came from the sums of the last minute. | Failures that have ceased for 10 s, with a success since, decide no state. Silence alone proves nothing, so without a success they still do. |
| 42 s as 120 s | A quantile was interpolated in the bucket from 30 s to 120 s. | Each slot of the window keeps its shortest and longest duration, and the estimate stays between them. More buckets would have added series for every function. |
| An unknown value as zero | | The new figures are "Unknown" unless every host, shard or store has reported. |
