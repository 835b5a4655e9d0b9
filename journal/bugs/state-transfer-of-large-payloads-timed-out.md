# On a slow link, an emptied store could not receive shards with large results

Found by an independent tester (a model), with results of 6 MB at 16 Mbit/s: over 30 transfers failed, and the cluster was not fully replicated after 130 s.

**Cause.** A payload was one message, four transfers shared the link, and a message had 10 s. Each retry began again.

**Fix.** A receiver that says so gets the records in pieces of 256 KiB, which may end within one. Backups and stores of the previous release get whole records as before.
Fetching each payload by the call that followers use was the alternative. The sender would have to keep its files after the export has ended, and a retry would gain only on links that are slower still.

**Test.** `TestStateTransferSendsALargePayloadInSmallMessages`.
