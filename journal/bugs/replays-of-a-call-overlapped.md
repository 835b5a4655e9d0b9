# The replays of one call's tries ran at the same time

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** `payment` failed three tries, and `burst replay payment --failed` started three runs with one `aws_request_id`. The handler looked its key up before it charged, so 10 of 10 orders were charged two or three times.

**Cause.** The [earlier fix](replay-of-a-repeated-call.md) gave the replays the call's request ID, but each had an invocation ID of its own, outside the sequence that orders a call's tries.

**Fix.** The replay of try N is try N+1, under the ID that the caller would use. A try is submitted only after the previous one has failed, and a shard accepts an ID once, so the tries are sequential whoever submits them. A caller whose retry is still to come joins the replay. It passes a replay that has failed, because that belongs to none of its rounds.

**Options.** One replay ID for each request ID would still race with the caller's retry. Searching for the last try would make a repeated command run the handler again.

**Test.** `TestReplaysAndTheCallerShareTheTriesOfACall` failed without the fix.

**Cost.** Replaying an earlier try by its ID only shows the next try. `--failed` includes the last one. Calls in a chain that an earlier release began have [no such sequence](replay-of-an-earlier-releases-call.md).
