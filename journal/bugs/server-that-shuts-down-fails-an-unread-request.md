# A server that shut down by itself failed a request that it had not read

**Found by** an independent tester (a model), with `uvicorn --limit-max-requests 3`: about 1 request in 100 saved `HTTP.InvalidResponse` or `Runtime.ExitError`.

**Cause.** A request counted as delivered once the adapter was about to write it. The reset of a server that closes with the request unread looked like that of one which has run the route and left the body unread.

**Fix.** The request goes through a receipt, as [the answer to a call](retry-after-an-unread-answer.md) does. Its first 4 KiB go alone, and the rest once the server has read some of them. A reset before that, without any response, means that the
route has not run, and a new sandbox gets the request. The session asks the receipt when it decides the result, so the exit of the process cannot overtake the report.

With uvicorn and that limit on two shared cores, 2 of 240 requests failed before, and 0 of 1,500 after.

**Cost.** A request of over 4 KiB waits for the server's first read, which the host polls for from 50 µs on. At first, [a server that aborted a request after reading it got it once more](server-that-resets-runs-twice.md).

**Tests.** `TestServerThatShutsDownByItselfHasNotRunAnUnreadRequest` and `TestServerThatHasReadOrAnsweredMayHaveRunItsRoute`.
