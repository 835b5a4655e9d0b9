# `burst invoke` retried a wrong token or scheme without end

Found by an independent tester (a model) of the clients.

**How it showed.** With a line break inside `BURST_TOKEN`, or `http://` at a gateway with `--http-cert`, `burst invoke` printed
"No gateway answers; still retrying" until it was stopped.

**Cause.** `Invoke` gives up only while no request can have been sent. net/http reports an invalid header like any network error, and a
TLS port closes a cleartext connection just as a crashing gateway does, so both counted as requests that may have been accepted.

**Fix.** `client.New` refuses a token that is no valid header value. After 10 s without any response, `Invoke` tries a TLS request,
without the token, at each `http://` endpoint, and fails if all of them speak TLS. Giving up on every port that only closes connections
was rejected: a TCP load balancer does that during an outage.

**Tests.** `TestTokenWithALineBreakIsRefused` and `TestInvokeFailsIfEveryCleartextEndpointExpectsTLS`.

**Cost and limits.** One more connection every 10 s of an outage. A port that speaks some other protocol is still retried, with the notice.
