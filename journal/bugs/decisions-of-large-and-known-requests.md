# Large Lambda payloads and known IDs missed the decision deadline

**Found by** independent testers (models) of the clients and of the known issues.

## Large payloads

A Lambda payload of 6 MB of numbers always got a 500. Checking that it is JSON took longer than the 35 ms of a decision, which had
begun with the body's last byte. The time now starts after that check, as it does after a function URL's encoding.
`TestAcceptedEventHasItsOwnAccountAndTheWholeTimeForItsDecision` shows it, and the tester's case passes. The cost is that
`Burst-Accept-Latency-Ms` and its metric leave out the check.

## Other functions beside a large event

With one shard and links of 1 Gbit/s, one event of 5 MiB gave 503 to 2 of another function's 12 or 13 submits, in each of three runs. Without it, 1 of 403 got 503.
The event is one entry of the shard's log, and takes 84 ms to reach both followers, during which later entries cannot commit. That is computed, not traced.
It is fixed by [keeping payloads outside the log](../payloads-outside-the-log.md).

## Known IDs: not fixed

With three stores and gateways on one saturated CPU, 5 to 17% of the submits of completed IDs get 503. The refusals' causes were
recorded in one run: the leader's reply had not arrived by the deadline, or no leader was reachable. None was shed, since a store
looks an ID up before it sheds.

At its deadline a gateway cannot tell a known ID from a new one, so it must either answer 503 or wait for every ID, which would
break the promise of a decision in 50 ms. It keeps that promise. A `GET` of the ID has a second more, and a retry gets the result.
`TestCompletedIDGetsItsResultFromASaturatedStore` is expected to fail.

| Attempt | Result |
| --- | --- |
| Wait up to a second for every ID that the caller has chosen | Built, and undone. In three alternating runs each, 503s of completed IDs fell from 12 of 706 to 0 of 642, but answers to new IDs after 50 ms rose from 3 of 706 to 18 of 642. With a paused store, every such submit would be late. |
| Give lookups priority in the store | Nothing to gain: a completed ID is answered on the stream's goroutine, before the loop and its shedding. It waits only for the CPU and the confirmation of its leader. |
| Cache results in the gateway | On paper: another gateway lacks the result, and only the leader knows whether the ID has expired and been used again. |
