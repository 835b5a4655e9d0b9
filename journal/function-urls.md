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

## Second round: errors, keys and tokens

An independent check found five faults. Each fix has a test that failed on `2f3ee6b`.

**An error page after a purchase.** The 35 ms deadline gave 503, and the form's only retry was a new request. With three stores
paused for 100 ms and for 1 s and one killed, 164 purchases ran for 158 successes.

| Option | Verdict |
| --- | --- |
| Cancel the invocation at the deadline | A cancellation needs the same stalled store, and can lose to the acceptance. |
| Redirect to a status page | Changes what every client of a URL sees. |
| Repeat the submit each 35 ms | Every abandoned try stays open, so no later refusal is final. |
| **Wait for the try's answer, for up to 30 s** | Chosen. A stall leaves no open try. After a failover, a refusal is final once it comes from a later term; see `gateway-admission.md`. |

**Another user's response.** The hash covered headers whose names looked like credentials. It now covers all but a list. `Host`
was the hard one: a retry on another gateway changes it. It is left out only where it is the gateway's own address. The hash's
format is unchanged, so a saved request with only listed headers and credentials still matches after the upgrade.

**Two runs after a revocation.** The ID's prefix depended on whether the token was valid. Deciding by the token's form would
have kept old IDs, but not for a configured token that is rotated out. One prefix for all is the only choice that depends on
nothing. The price: on a public URL, a stranger can occupy a token holder's predictable key, and a keyed request with a token
first reads the old ID, so that it cannot run again after the upgrade.

**Tokens in headers.** Splitting values into words missed every separator that a token or an encoding can contain. The search
is now for substrings, after each of three rounds of percent-decoding and in base64 runs. `strings.Contains` would tell a
stranger by its duration how much of a guess matched, so it is Rabin-Karp with a secret base.

**Paths and memory.** `URL.EscapedPath` encodes a path again when it has a character such as `|`, and `ServeMux` redirects, so
URLs use `RequestURI` in front of the mux. Eight posts of 5.9 MB of NUL allocated 2.36 GB in `encoding/json` before their 413;
the size is now counted first.

**Redirects.** Prefixing `/fn/NAME` would break the documented proxy, which maps a host name to that prefix, and nothing tells
reliably whether there is one. A relative `Location` is right in both cases.
