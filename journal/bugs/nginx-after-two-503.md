# The documented nginx configuration took the shop down

**Found by** an independent tester (a model) of the clients. After a handler had answered two requests with 503, every page got 502 for 10 s.

**Cause.** `proxy_next_upstream http_503` also counts the 503 as a failure of the gateway, and by default one failure takes a server out.

**Fix.** `max_fails=0`. Leaving out `http_503` would also work, but a gateway that is cut off from the stores answers 503 and must
be passed over. Since nginx now never marks a gateway as down, `proxy_connect_timeout 2s` bounds what a dead machine costs.

**Test.** `TestDocumentedProxyOutlastsThePagesOwn503AndADeadGateway` runs the page's configuration in nginx. The tester's case passes.

**Cost.** While a gateway's machine is silent, half of the requests wait 2 s.
