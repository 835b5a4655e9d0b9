# A sandbox that failed after 255 invocations

An independent tester (a model) of the checkout created the SDK's client inside the handler. Purchases 0 to 254 succeeded, and all later ones in that sandbox failed with
"socket hang up". Each client left an idle connection, and at the limit of 256 the host closed the new one.

At the limit the host now closes the call connection that has been idle longest. An idle timeout would not have helped a sandbox that reaches the limit within it.

`TestIdleCallConnectionsMakeRoomForNewOnes` shows it. The tester's case was rerun and passes. A client that reuses that connection at the same moment sees a reset,
which SDKs retry. More than 255 calls at once are still refused.
