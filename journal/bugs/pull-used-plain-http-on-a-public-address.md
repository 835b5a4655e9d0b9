# A pull sent a password over plain HTTP to a public address

Found by an independent tester (a model) of the guards. A registry redirected its manifest to `http://` on an allowed public host, or named such a token server.

**Cause.** The allowlist checked the host of each request, and not its scheme.

**Fix.** A request without TLS is refused unless every address of its host is loopback or private. Checking in the dialer would also cover a name that changes its address between the two
lookups, but sees only the proxy's address if `HTTP_PROXY` is set, and whoever controls an allowed name receives its requests anyway.

**Test.** `TestPlainHTTPIsOnlyForPrivateAddresses`.
