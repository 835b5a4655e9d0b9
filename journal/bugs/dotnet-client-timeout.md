# AWS's .NET client failed in a snapshot that was older than its HTTP timeout

Found by an independent tester (a model) of the clients. 18cb0f2 has it too.

**Symptom.** With the client's timeout of 12 hours lowered to 15 s, 27 of 40 later copies saved `TaskCanceledException` before any handler ran.
The corpus had hidden it with an infinite timeout.

**Cause.** The client is checkpointed in its request of `/restore/next`. A copy's clock has advanced by the snapshot's age, so the request's timer
races with its reply. The client reports that to `/init/error` as `Runtime.BeforeSnapshotError`, which the host saved as the function's result.

## Options

| Option | Verdict |
| --- | --- |
| Leave the age out of the clocks for this client | Brings back the bug in `elapsed-time.md` for every .NET function, and misses existing snapshots. |
| Advance the clocks after the reply | A time namespace's offsets are fixed once a process has entered it. |
| Delay overdue waits until the reply has been handled | The host cannot see that moment, and a hook may wait for a timer. |
| Only run the invocation again | Most copies fail, so it would exhaust its attempts. |
| Postpone that one timer at the checkpoint | Chosen for a poll with the client's `User-Agent` and timeout. Every clock and every other timer stays exact. |
| Limit the age after a copy has failed | Chosen for the rest: existing snapshots, other timeouts and other clients. |

## Fix

- The checkpoint finds the newest 12-hour timer of a `CancellationTokenSource`, and moves its start into the future.
- `Runtime.BeforeSnapshotError` from a copy is the platform's failure and uses no attempt, because each host learns by itself. The image then limits the age
  that copies see to 11 hours, and after another failure to 0. At 0 the error is the function's, so reruns are bounded. Any other `/init/error` stays the function's.
- A prewarm can hold a sandbox for 24 hours, and versions of the client before October 2025 exit when a poll for an event times out. Such a sandbox is killed after 11 idle hours.

**Cost.** Under a limit, monotonic clocks and timers lag the wall clock; deploying again ends that for the stock client. A prewarm of .NET lasts at most 11 hours.

**Wrong guess.** AWS's Ruby client has a timeout of 11.6 days, but needs nothing: `Net::HTTP` repeats a `GET`, and the host repeats the event.

**Tests.** `TestDotnetClientWorksInAnOldSnapshotAndSeesItsAge` and `TestCopiesWorkAfterATimeoutOfTheRestorePoll` fail without the fix. The corpus now makes the
client's requests with its timeout. AWS's own clients, built from source, were run too: on three hosts with the 15 s timeout, 40 of 40 invocations succeeded on their
first attempt, from a new snapshot and from one taken before the fix. With the real timeouts, 40 of 40 copies of each client worked at an age of 500 hours, and .NET saw that age.
Only .NET 10 without ahead-of-time compilation was run. With another layout of the timer, the limit applies.
A function that changes the timeout of the stock client and has a 12-hour `CancellationTokenSource` of its own would have that one postponed.

**Not covered.** In an existing snapshot, a .NET client that predates `/restore/next` exits without a report. Such a function must be deployed again.
