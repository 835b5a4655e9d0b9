# False statements of the status and the dashboard around failures

An independent tester (a model) watched the dashboard in Chromium while nodes failed, and found nine.

| It said | Cause | Fix | Test |
| --- | --- | --- | --- |
| "≥ 42" results a second of 30, after a store's restart | Rates over different windows were added. | Counts are added, and divided by the longest window. | `TestRateStaysLevelThroughAStoreRestart` |
| Failures "in the last minute" that were 102 s old | A stopped store's last report counted whole for another minute. | A report has counts for every 5 s, which expire one by one. | `TestReportOutlastsItsStoreByAMinute` |
| "Their invocations get 503", while all got 429 | Fixed text | It names both. | `TestAssessStatus` |
| "Hosts 0 of 0" and "no scheduler is up", from a gateway that started without a quorum | An empty view was taken for an empty cluster. | `membership_unknown`, with a finding of its own | `TestGatewayThatStartsWithoutAQuorumReportsUnknownMembers`, `TestUnknownMembersAreNotShownAsNone` |
| "0/s, 100% accepted", while another gateway was isolated and refused everything | Absent nodes did not count as missing. | The rate has `≥`, and the share says for a minute that a gateway did not report. | `TestArrivalsArePartialWhileAndAfterAGatewayIsAbsent` |
| "0% of the snapshot on disk", for a restarted host that held all of it | A host measures only what it has opened. | No report is shown as not measured, and the mean as a lower bound. | `TestHostWithoutAReportOfTheVersionIsNotShownAsEmpty` |
| "No invocation can start", for 3 s in which all succeeded | The hosts of a silent scheduler counted as taking no work. | They count as not reported, which is degraded. | `TestAssessStatus` |
| Gateways and schedulers "2 of 2" with one of three cores dead | The node stayed listed as a store, and lost its other roles. | It keeps them. | `TestKilledCoreKeepsItsRolesInTheStatus` |
| An old error type beside new numbers, under the pointer | A caption changed the row's height, so it was frozen. | It always takes one line, and is always current. | `TestCaptionChangesUnderThePointerWithoutMovingARow` |

Adding a returning gateway's increase was the other option for the fifth. Its time is unknown, so it could have put old refusals into the last minute.

The fourth, seventh and eighth were rerun on real nodes. The two about restarts were rerun on a simulated clock with the stores' real tables, and the others in
Chromium against a fake gateway.

## Cost

A store's report has 24 more small numbers for each active function. Every row of the table of functions has a caption's height.
