# A public URL answered 401 for a request that had run

Found by an independent tester (a model) of the fixes to the clients. The request's token was revoked during its run. The manual said that such an error means that nothing ran, and a new request with the same token got 200.

**Cause.** The second check of a token, before the result is sent, applied also where no token is needed.

**Fix.** A public URL sends the result of a request without a qualifier. With one, the gateway does not know whether that version's own URL is public, so the 401 remains, as for a token URL. It has `Burst-Invocation-Id`, and the manual now lists it.

**Test.** `TestOnlyATokenURLWithholdsTheResultAfterARevocation`.
