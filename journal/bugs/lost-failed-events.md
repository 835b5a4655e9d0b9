# Failures that were listed and could not be replayed

## How it showed

Independent testers (models) of the checkout, the clients and request histories found four cases.

| Case | Cause |
| --- | --- |
| A URL's replay that answered 5xx again was saved as a success, without its event. | Only IDs with the prefix `url:` were judged as HTTP, and a replay's had none. |
| After retries that outlasted the retention, `burst event` got 404 from the moment of the failure. | The event's age counted from its arrival. |
| With the first fix, a URL's request that the last release had replayed ran again. | The prefix had changed the replay's ID. |
| A public URL with 30 MB of successes under a quota of 200 MB kept none of 20 failed events. | Events were dropped above an eighth of the room, to protect other functions. |

## Fix

- The replay's ID keeps the prefix. For an event that an earlier release saved, the gateway first reads the ID without it.
- An event lasts as long as its result. The age limit had kept a second replay from running after the first one's result had expired. Counting it from the failure would
  still hide listed events for up to half a retention, so the event now records its replay before that is acknowledged. Events of earlier releases have no such mark, and keep the limit.
- Every failed event is kept. A public URL refuses a request instead, if its unfinished events could take half of the room left.

## Tests

`TestReplayOfAServerErrorThatRepeatsIsAFailure`, `TestEventIsKeptAfterRetriesThatOutlastTheRetention` and `TestOneFunctionCannotTakeTheResultSpaceOfOthers` in `test/e2e`;
`TestReplayMarksOnlyItsOwnUseOfAnID` and `TestReplayOfAnEarlierReleaseCountsUnlessItsEventIsLost`. The space test expected every anonymous request to be accepted; it now
expects each to be refused or to have its event. The testers' seven cases were rerun and pass.

## Cost

A replay takes one more commit and one more read. With 12 shards, a public URL refuses a request above 1/24 of the room left.

## The replay of an earlier release's replay

An independent tester (a model) read that a replay which 21284de made of a URL's request has no `url:` prefix. If it failed, its own replay had none either, so a 5xx would be saved as a success.
The gateway now recognizes such a replay by the request ID in its event, and first looks for a replay without the prefix, which 18cb0f2 may have made.
`TestUnprefixedReplayOfAURLsRequestIsRecognized` fails without that. The case was not run through an upgrade.
