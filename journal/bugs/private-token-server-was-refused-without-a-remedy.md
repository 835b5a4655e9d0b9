# A token server or blob store on a private IP address was refused without a remedy

Found by an independent tester (a model) of the guards. Although `--allow-registry` named them, the token server got 400 and the redirect 503, which clients retry.

**Cause.** go-containerregistry refuses a private address literal in a realm or a redirect before the allowlist sees it. The second refusal arrives as a `url.Error`, which counted as a network failure.

**Fix.** Both are now a 400 that names the remedy: give the server a host name. **Such a pull is still refused.** Following redirects and fetching tokens below the library would repeat its handling of credentials,
and with the `*` of a local cluster it would let a registry lead a host to a link-local address. The tester's script expects the deploy to succeed; a copy that expects 400 and the remedy passes.

**Test.** `TestPrivateAddressFromARegistryIsRefusedWithTheRemedy`, which also notices if the library rewords its errors.
