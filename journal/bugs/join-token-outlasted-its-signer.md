# A join token was refused before its printed expiry

Found by an independent tester (a model): each new host exited, also after a renewal.

**Cause.** A token is valid only while the signer that created it is, and its expiry was not compared with the signer's.

**Fix.** Such a token is refused at its creation, with the remedy. Shortening it silently would break an autoscaling group later instead.

**Test.** `TestJoinTokenCannotOutlastItsSigner`.
