# A test kept using a group through a transfer of its leadership

**Found by** CI beside load. `TestCommandsCommitWhileAPayloadIsBeingReplicated` got "this store is not the leader".

**Cause.** The test proposes through one `Group`, and waits for that proposal after other writes. The leader was 8 ms slower than its peers for a moment, and rightly handed the group over.
The harness has a long failure timeout against elections on a busy machine, but the margin of a transfer is a 128th of that.

**Fix.** Such a test now turns off the transfers for speed and balance. Its faults, workload and assertions are unchanged. Seven other tests that keep a group do the same.
On one starved core, six rounds of seven of them had made eight transfers. With the fix, 20 rounds of all eight on three starved cores made none.
My first version also turned off the transfer for a stalled disk. A second reader found that weaker, because two of these tests stall a write, so it stays on.

Repeating the proposal, as other tests do, would not show that this very one had waited while the other writes committed.
