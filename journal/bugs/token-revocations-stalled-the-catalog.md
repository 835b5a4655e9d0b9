# Revoking many tokens stalled the catalog

Found by an independent tester (a model) of the limits. With a history of 65,000 changes, 800 parallel revocations made 59 to 72% of another token's requests fail for 30 s.

**Cause.** Each revocation sorted and indexed all retained changes, in about 40 ms, under the lock behind which leases are renewed. Creating a token read all tokens, and each keyed request of Lambda's API all changes of its token.

**Fix.** All three use indexes that commands update row by row. The stored state is the same, as the golden logs show; they also caught that commands without a change ID replace the token with the ID zero.

**Test.** `TestTokenCommandsDoNotRebuildTheIndexes` and `TestIndexesEqualThoseOfARestartedReplica`.
