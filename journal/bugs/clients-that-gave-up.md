# Clients gave up on work that would succeed

**Found by** independent testers (models) of the clients and of the known issues.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `burst invoke` failed after 10 s without gateways, for an invocation that completed. | One window for a wrong endpoint and for an outage | The window applies only without a deadline, while no connection has succeeded. The command reports an outage every 10 s. |
| `Invoke` returned a 429, "nothing was recorded", and a delayed earlier try then ran. | The error described only the last try. | After a try with an unknown outcome it is a 503 with the ID, and other errors say so too. |
| `Enqueue` cancelled an upload of over 10 s. | The silence timer ran during the upload. | Each read of the event restarts it. |
| A deploy failed behind HAProxy, or on a slow link. | A ping waited over 2 s behind the bundle. | Uploads wait 30 s for a ping, and a gateway reads a bundle at once. |
| A deploy gave up on a full queue while another gateway was down. | Each refused connection spent a try. | Only tries that can have started a build count. |
| A deploy failed in the seconds after a restart. | Three tries without a pause found no host. | The gateway waits 5 s for one. |
| The JavaScript SDK got 403 over HTTP/2. | It signs `:authority` in place of `host`. | Both are accepted. |

**Tests.** `TestInvokeOutlastsAnOutageUnlessItNeverConnected`, `TestInvokeReports429OnlyIfNoTryCanRun`, `TestEnqueueWaitsForASlowUpload`,
`TestUpdateOutlastsAFullQueueAndGatewaysThatAreDown`, `TestUploadOutlastsALatePing`, `TestDeployWaitsForTheFirstHost`,
`TestAuthorityIsSignedInPlaceOfHost`. Every case in the table was rerun and passes.

**Cost.** A gateway that is paused during a deploy is left after 30 s, not 3. `burst invoke` retries until it is interrupted if its endpoint
accepts connections and never answers. A deploy into a cluster without hosts fails after 15 s.
