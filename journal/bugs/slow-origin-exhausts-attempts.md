# A slow origin exhausted attempts, although an outage used none

**Found by** an independent tester (a model) of the core.

**How it showed.** With empty caches and S3 answering after 4 or 6 s, 6 and 7 of 12 invocations of a Node.js `fetch` handler saved `Platform.AttemptsExhausted` within 5 minutes. It does not happen in every run.

**Cause.** Runs ended at the 15 s timeout of a fetch, or after a minute of page stalls. The origin answered the host's check, so each counted.

| Option | Verdict |
| --- | --- |
| Remove or extend the two limits | They move a run away from a host that cannot get pages. |
| Wait until the origin is fast | An origin that stays slow would never run the invocation. |
| Exempt the run if its host received a chunk of the version meanwhile | Chosen. The rerun finds those chunks and gets further. |

**Fix.** From the second attempt on, such a run does not count if it ends by one of the two limits or by the timeout of its restore. Caches that evict what arrives make no progress, so the rule ends at 32 exempt runs.
A lost chunk is no timeout, and counts as before.

**Test.** `TestTimeoutOnPagesUsesNoAttemptWhileChunksArrive` fails without the fix. On separate processes at 6 s, 3 of 12 exhausted their attempts before the fix, and all 12 succeeded with it, within 7 minutes.
In a second run, all 12 succeeded once the latency had ended after 330 s, 8 of them at attempt 7.

**Cost.** A handler's effects can repeat 32 more times, and an origin that is too slow for 38 runs, 9 minutes or more, still exhausts the attempts. Each received chunk updates a map.
