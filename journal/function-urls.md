# Function URLs

## Problem

Buyers had no route to a function: every API needed a token and a JSON event. A public route adds three risks. A closed URL
must be closed on every gateway when the deploy returns. An `Idempotency-Key` now comes from strangers. And a function's
HTML is served from the origin on which the dashboard keeps the administrator's token.

## Who decides whether a URL is open

| Option | Why not |
| --- | --- |
| Ask the catalog for each request | It puts the catalog on the start path. |
| Gateways watch the catalog | A gateway that is cut off keeps a URL open, unless every deploy waits out a lease. The setting also would not change together with the code. |
| Ask the shard before each submit | One more round trip for each start. |
| **The submit names its kind of caller, and the shard checks it** | Chosen. |

Shards have each version before its deploy is acknowledged. The check runs on arrival, so that a closed URL returns no saved
result, and again in `Apply`, so that a deploy between admission and commit cannot give new code an anonymous request.
The gateway's cache only skips a lookup for requests that it admits; every refusal looks again.

A released store ignores the new field and would accept an anonymous request for any function. So a gateway submits only after
`GetFunctionURL` has returned a URL, and no version has one below cluster version 2.

## What a key means

The event has a time, a source address and all headers, so its hash differs in every retry. The submit therefore carries a
hash of method, path, query, body and credentials, which takes the place of the event's hash in the ledger. No stored
format changes.

Credentials could go into the ID, which would give each buyer separate keys. But a session cookie or JWT that is refreshed
between two tries would then make a second invocation, and a second charge. In the request's hash, the same refresh gets 422.
The price is that one anonymous caller can occupy another's predictable key. Callers with a burst token have a separate prefix.

## The dashboard's token

A second port or host name isolates best, but needs another listener, certificate and balancer rule for every cluster.
`Content-Security-Policy: sandbox` needs nothing. Browsers enforce every policy of a response, so a function's own header
cannot lift it; `TestFunctionURLInBrowser` sends one and gets `SecurityError` from `sessionStorage`.

## Large responses

The native API streams a result in 64 KiB parts. Here the status and headers may follow the body in the JSON, so the gateway
holds the whole result, under a second instance of the event budget that evicts slow readers. The first version made a
lease evictable again by growing it to its own size, which fails exactly when the budget is full, so no slow reader was ever
evicted. `TestStalledClientYieldsItsLoadedResult` found that.

## Checked against outside sources

- AWS's page "Invoking Lambda function URLs" gives the event, and the rule that JSON without `statusCode` is the body of a 200.
  Its example keeps the quotes of a returned string (15 bytes for `"Hello, world!"`), and so does the gateway.
- `encoding/json` matches field names without case, so a struct would have read a function's own `{"StatusCode": 404}` as a status.
- `url.ParseQuery` and `Request.Cookies` drop parameters with a semicolon and cookies with JSON values.
- `@codegenie/serverless-express` 4.17.1 returned 500 for an unknown path. The same call fails in plain Node.js, in Express 5's
  default 404 handler, so the test's application has its own.

Not measured: the start latency that building the event adds. The one attempt ran at a load average of 82 on 32 cores, where
the medians (20.7 ms native, 18.8 ms by URL) show only noise.
