# The manual's renewal left the gateways' old signers

Found by an independent tester (a model). Hosts that joined after a renewal got the old expiry, and `burst token join` failed from then on.

**Cause.** `burst cert issue` renewed a signer only with `--signer`.

**Fix.** It renews a signer that the node's directory has. The signer then expires with the node's certificate, whose expiry is a metric.

**Test.** `TestRenewalIncludesAnExistingSigner`.
