# One long setting crashed every store

**Found by** an independent tester (a model) of the guards.

**How it showed.** An egress address of 15 MiB, sent with one function's token, put three stores of 2 GiB into a crash loop.
With 2 MiB, accepted events of 6 MiB never finished. Six updates whose value was a list of five million objects killed a gateway.

**Cause.** Only the request had a limit, 16 MiB. A version's settings are copied into every shard, record, saved change and
placement, and with the event they exceeded a frame. The gateway decoded the request before any check, outside every budget.

**Fix.** Every field that is stored or sent between nodes was checked:

| Field | Before | Now |
| --- | --- | --- |
| Egress address, handler | No limit | 260 and 1,024 bytes |
| Name of a node or cell, in a flag or a path | No limit | 255 bytes of UTF-8 |
| A listing's cursor | Sent to every shard as given | Its ID is checked, and only two fields go on |
| A whole version | No limit | 64 KiB in the catalog, before it is proposed |
| A committed deploy's intent, with its version | Kept for an hour | Deleted after the commit |
| Values repeated in errors | Whole | Cut |
| Names, IDs, callees, origins, call sites, environment, warm-up events, tokens, error types | Limited | Unchanged |

Before settings are decoded, their bytes take a share of a budget, and their commas and brackets are counted, which bounds the
number of values. The first 4 KiB are free, so an update during an incident is never refused.

**A cluster that holds such a setting.** Shortening it in `Load` or `Apply` was the first idea, and is wrong: a replica that
applied a command before the upgrade and one that applies it after must write the same bytes. So the catalog's leader proposes a
new command before it propagates anything, which shortens every copy in the catalog and sends the version to the shards again. A
shard's records keep their bytes until they complete, and the ledger hands out shortened copies. A long name is replaced, not
removed, because a snapshot has its other names' addresses from their order in the list.

**Tests.** `TestChangesStayWithinTheirLimitsAndTheirIDs`, `TestSettingsWithTooManyValuesAreRefusedBeforeTheyAreDecoded`,
`TestLargeSettingsOfOneFunctionLeaveRoomForOthers`, `TestOversizedSettingsOfAnEarlierReleaseAreShortenedEverywhere`,
`TestOversizedSettingOfAnEarlierReleaseIsStoredButNotSent`, `TestShortenedVersionKeepsTheAddressesOfItsOtherNames`.
The tester's three cases pass. Both faults were also produced on 21284de and then upgraded, once each: the stores that had
exited every few seconds did not exit again and served after about 10 s, and the four stranded invocations finished.

**Cost.** A catalog command that earlier releases cannot apply. More than two requests of one function with settings of 16 MiB get 429.
