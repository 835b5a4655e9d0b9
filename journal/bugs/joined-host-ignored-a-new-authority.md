# A host that had joined ignored the token of a new authority

Found by an independent tester (a model), following the remedy for a leak. The host neither joined nor exited.

**Cause.** Any certificate that had not expired counted as valid.

**Fix.** A certificate from an earlier join is replaced if the token names another authority. One that an operator has copied is not, because a forgotten token would otherwise keep a gateway from starting.

**Test.** `TestJoinedNodeJoinsAgainOnlyForAnotherAuthority`.
