# A replay that was repeated after a restore charged under a second key

**Found by** an independent tester (a model) of replays.

**Symptom.** Checkouts failed in one period. In the next came a backup, an expiry of other results, a replay, a restore and the same replay. 16 of 16 orders were charged under two keys, and none without the expiry.

**Cause.** A replay continues the failure's chain, but the ledger took it for the start of one, because it has depth zero and no request ID. Its old period had expired results, so the ledger wrote its oldest bucket into the chain ID. A restore rolls that bucket back.

**Fix.** The acceptance states that the submit brought its chain ID, and the ledger then leaves it unchanged. The flag is in the command, so older logs give the same bytes as before.

**Test.** `TestReplayAfterARestoreKeepsItsChainIDAcrossAnExpiry` failed without the fix.

**Cost.** 2 bytes in the log entry of each call and replay.
