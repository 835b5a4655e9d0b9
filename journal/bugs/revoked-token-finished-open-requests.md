# A revoked token finished the requests that it had opened

Found by an independent tester (a model) of the guards. A token sent the headers of `GetFunctionConfiguration`, and the body only after its revocation and
the rotation of a secret. It read the new secret. Submits were accepted in the same way, and an open `?wait=` read got its result.

**Cause.** A bearer token was looked up once, when the headers arrived. The client decides how long its body takes, and with `wait` how long the response does.

**Fix.** Every route that reads a body and commits nothing in the catalog looks the token up again afterwards: submits of both APIs, function URLs, and Lambda's management.
Results and logs are checked once more before they are sent. Changes needed nothing, because the catalog checks their token at the commit.

A first idea was to wrap the body and the response of every route. Handlers turn a read error into their own 400, and a JSON decoder never reads to the end, so explicit checks were simpler.

**Cost.** One more hash and map lookup for each check. If the gateway's list of tokens has expired when a result arrives, as after a pause, a 503 would make a client without an ID run the
invocation again. The result therefore waits up to 30 s for a current list.

**Test.** `TestRevocationHoldsForOpenRequests`.
