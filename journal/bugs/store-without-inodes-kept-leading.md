# A store without free inodes kept leading, and saved no large result

Found by an independent tester (a model): 12 of 36 invocations with results of 300 kB had none after 45 s, and the status named no store.

**Cause.** The leader repeated the payload's write for ever. A handover followed only from a lack of free bytes, and the log needs no new inode.

**Fix.** A store also counts as stalled when its writes of payloads have been pending or failing for a second without a success. They have their own counter, because each finished write of the log resets the other.

**Wrong guess.** Marking the store as stalled seemed enough, and the new test hung. A stalled log loses its leaderships only because its mean delay grows. A stalled store now hands them over for that reason alone.

**Test.** `TestStoreThatCannotWritePayloadsHandsOverItsGroups/no_free_inode`.
