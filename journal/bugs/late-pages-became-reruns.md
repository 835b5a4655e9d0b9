# A late page killed every sandbox that was waiting for any page

**Found by** the sales on 2,000 hosts. [One](../sale-with-searches.md) had 14,518 reruns of 40,000 invocations, most of them by the logs for this reason.

**How it showed.** Delivery was slow, at 0.2 to 1 s for a fault, and hosts logged `page cannot be fetched; killing the sandbox that reads it`. The reruns went to other cold hosts and faulted again, which slowed delivery further.

**Cause.** A fetch failed 15 s after it had begun, whatever else arrived. The host then killed each sandbox of the version that was waiting for a page, which in a slow fleet is nearly all of them.

| Option | Verdict |
| --- | --- |
| A longer timeout | A host that gets nothing would keep its runs for longer. |
| Kill only the readers of that page | The host cannot see who waits for a page's lock, and each would take a timeout in turn. |
| **Wait on while other chunks of the version arrive** | Chosen |

**Fix.** After a timeout in whose second half the host has received a chunk of the version, the fetch goes on. It ends after four timeouts, which is the minute of stalls after which a run moves anyway. An error other than a timeout is not extended.

**Test.** `TestFaultOutlastsItsTimeoutWhileOtherChunksArrive`. The fix was not run against a collapsed sale by itself.

**Cost.** A run whose one chunk never comes, on a host that keeps receiving others of that version, moves after 60 s instead of 15.
