# Nodes did not use a store that was restored alone, and gave a false reason

**Found by** an independent tester (a model) of the operator's tools. Release 0.5 has it too.

**How it showed.** A backup of three stores was restored onto one, and the other nodes kept their `--stores`. Every request and `burst status` got 503, "the gateway has not reached a store yet". Only the logs had a remedy.

**Cause.** A node that lists several stores takes a sole store for [an image from before the cluster grew](fork-of-a-grown-cluster.md).

**Fix.** The refusal stays, and `burst status` now names it with the remedy. The 503 refers to that command, and the manual's restore has the step.
Exempting a restored store was rejected: that cluster can grow too, and its first store's old image would then be trusted, and answer 404 for saved IDs.

**Test.** `TestGatewayThatListsSeveralStoresSaysWhyItUsesNoSoleStore`. The tester's script expects success with the old flags, and still fails. A copy requires the remedy in the refusal, follows it, and gets the saved result.
