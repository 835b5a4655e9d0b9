# The manual's nginx configuration replaced the client's key

**Found by** an independent tester (a model) of the clients.

**Symptom.** Behind that proxy, 10 of 10 requests that were repeated with one `Idempotency-Key` ran twice. A response with a cookie of 3,600 bytes became 502 after its handler had run.

**Cause.** The configuration always set the key to `$request_id`, and kept nginx's header buffer of 4 KiB.

**Fix.** It uses `$request_id` only without a key, and a buffer of 16 KiB. It also says that hiding the sandbox policy hides the application's.

**Test.** `TestDocumentedProxyPassesTheClientsKeyAndALargeCookie` runs nginx with the manual's text, and fails with the old one.
