# Scoped tokens

## Problem

Any invoke token read every function's results, logs and deploys needed the administrator's token, and replacing a token
restarted every gateway. A new token must work, and a revoked one fail, on every gateway when the command returns, with no call to
the catalog on the start path.

## Options

| Option | Why not |
| --- | --- |
| Signed tokens without a list | Revocation needs a list anyway. |
| Shards check tokens, as they do URLs | Deploys, logs and reads would each need the check too, and Signature Version 4 needs key material at the gateway. |
| The catalog pushes and waits for every gateway | A gateway that does not answer still needs an expiry, so this is the chosen design plus a protocol. |
| **Each gateway polls, and its copy expires** | Chosen. |

A copy lasts 3 s from the moment of its request, and `create` and `revoke` wait 3.15 s after their commit. That costs four small
reads a second for each gateway. 3 s exceeds a host's lease of 2.5 s, so a catalog outage that stops scoped tokens has already
suspended the hosts. `TestScopedTokens` pauses a gateway across a revocation and sends it the token as soon as it resumes.

## Hashes and signatures

AWS SDKs prove a secret by HMAC, which seems to require storing it. But HMAC replaces a key above 64 bytes by its SHA-256, and
the first key is `AWS4` plus the secret, here 74 bytes. The catalog stores that hash. It finds bearer tokens and verifies
signatures, and is no bearer token itself; whoever reads a backup can still sign with it.

The access key ID stays free, so a gateway tries each token of the named function. Hence the limit of 100 for each.

## Retries

A creation is a fenced change whose ID becomes the token's, so a delayed try cannot bring back a revoked token. The Go client
draws the secret, because the catalog could not return it to a second try.
