# One sender used up what others needed

**Found by** independent testers (models) of the known issues and the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 32 stalled uploads blocked deploys through every gateway. | A deploy took a builder before its bundle had arrived. | The gateway stores the whole bundle first. |
| Behind an HTTP/2 proxy, queued deploys stalled every invocation. | Their unread bundles filled the connection's window. | The same. A waiting deploy has nothing unread. |
| Uploads with a false signature got 12 to 16% of a Lambda caller's requests refused. | All of that API's events shared one account. | A bearer token uses the function's account at once, and a signature after its check. Until then, a transfer displaces one that is four times slower. |
| Closing 90,000 waits on one ID stalled a store for 14 s. | Each caller was searched for in a list. | A caller knows its index. |
| Only read: a keyed URL request held up its HTTP/2 connection for a second. | It waited for admission in the connection's reader. | It becomes a lookup at once. |

One function or scoped token also gets at most half of a gateway's deploy queue, and a function three of its running deploys.
Bundles may take no more of the disk than stays free.

A signature covers the body, and SDKs send no hash of it to Lambda, so no check before the upload is possible. Displacing the oldest
upload would let none finish when many honest ones are equally slow. A sender with a link as fast as the callers' can still displace them.

**Tests.** `TestChangesStayWithinTheirLimitsAndTheirIDs`, `TestOneFunctionCannotTakeTheDeployQueue`, `TestUnverifiedUploadsYieldOnlyToAMuchFasterOne`,
`TestMillionsOfCallersCanLeaveOneInvocation`, `TestDetachRemovesOnlyItsCaller`, `TestRequestBeyondTheWindowIsRefusedAtOnceOrWaits`.
The four cases that were run pass, the second with HAProxy and with Caddy.

**Cost.** A host no longer extracts a bundle while it uploads, so a deploy takes longer by at most the shorter of the two. Under overload,
keyed URL requests over HTTP/2 are refused after a lookup where they used to wait. Neither was timed.
