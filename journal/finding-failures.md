# Finding failures

## The problem

In a trial as a ticket seller's platform team, a function failed every call and nothing showed it: the metrics had no
function label, a result could be read only by its ID, and only the last 4 KiB of output survived, after the call.
Nothing here may add to the start path.

Timings are from a 32-core AMD EPYC at a load average of 70, so they are upper bounds.

## Metrics for 6,000 functions

| Option | Series on each store (computed) | Verdict |
| --- | --- | --- |
| Counters and a histogram for every function | 6,000 x 21 = 126,000 | Too many |
| The busiest N, and the rest as "other" | N x 21 | A rarely called function that always fails is exactly what "other" hides |
| Counters for all, histograms for 200 | 9,600 when healthy, at most 21,600 | Chosen |

A series exists only from its first count, so an idle function costs nothing. The price is that `increase()` misses a
series' first value: three failures between two scrapes would never alert. The recording rule therefore takes the whole
value of a series that did not exist five minutes ago, and a promtool case covers it.

The leader counts a result after its commit, outside the shard's mutex, in 0.23 µs. Each function has its own lock, because
a scrape of 6,000 functions takes 34 ms and the dashboard's report 17 ms; under one lock, results would wait that long.
These metrics have their own registry, since each poll of the dashboard gathers the main one and would pay the 34 ms too.

## Listing

Results are keyed by function and ID, so without an index `--failed --since 10m` decodes every result of the function,
bodies included. A ring buffer on the leader is free but is empty after an election, which is when it is needed. The
index is one more key for each result: bucket, function, outcome, inverted arrival time, ID. It is in the result's
bucket, so the existing range deletion expires it and the bucket's byte count includes it, and it is written when the
result commits, not at acceptance. It shares the flag that cluster version 2 sets on a completion, so no replica of the
older release ever applies it. Among 2,001 results, a page of 10 visits 11 keys, and the one failure is found in 1.

The order is by arrival, not completion: an entry keeps its position when it finishes, so paging neither skips nor
repeats it. The cost is that `--since 10m` omits a call that arrived 14 minutes ago and has just timed out.

## Log export

The first plan was the SDK's `BatchProcessor`. Its source ruled it out:

- It bounds records, not bytes: 2,048 lines of 256 KiB are 512 MiB, while one handler that prints 10,000 short lines at
  once overflows it.
- It overwrites the oldest record, so one noisy function evicts every other's lines, and it reports drops only to an
  internal logger and an experimental metric.
- It drops a batch whose export fails, and the HTTP exporter does not retry a refused connection, so a restart of the
  collector loses lines.

So the sandbox's reader only copies whole reads into a queue that is bounded in bytes, and one goroutine builds the
records (7 µs for a line, with the copy) and calls the SDK's exporters. A function is admitted while it holds less than
is free, the dynamic threshold of shared-buffer switches, which needs no quota for each function. Invalid UTF-8 is
replaced before encoding, because protobuf would fail the whole batch, with other functions' lines in it.

The libraries add about 0.6 ms and 75 KB to package initialization (`GODEBUG=inittrace=1`; all packages take about 20 ms and
2.6 MB). conda-forge and Debian have no collector, so the test builds one from the collector's modules, in a module of
its own.

## Trace headers

AWS's Python and Node.js runtime clients read `traceparent` from the member `w3c` of the client context, so the gateway puts
it there, and it needs no new field in the ledger. `X-Amzn-Trace-Id` does. Lambda makes up a trace ID for a request
without one; burst does not, because every start would then pay for a `setenv`.
