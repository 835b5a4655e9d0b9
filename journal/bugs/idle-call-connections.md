# A sandbox that failed after 255 invocations

An independent tester (a model) of the checkout created the SDK's client inside the handler. Purchases 0 to 254 succeeded, and all later ones in that sandbox failed with
"socket hang up". Each client left an idle connection, and at the limit of 256 the host closed the new one.

The first fix closed the call connection that had been idle longest at the limit. An idle timeout would not have helped a sandbox that reaches the limit within it.
The tester's case was rerun and passed.

The host now closes a connection after each call, so none is idle; see `call-connections-in-a-shared-pool.md`. `TestCallConnectionNeverReturnsToAClientsPool`
makes 512 calls from new clients. More than 255 calls at once are still refused.

Since then up to 8 connections [stay open](../cheap-host.md), and that test is `TestCallConnectionCarriesTheRuntimeAPIAndFewStayIdle`.
