# A function URL's answer passed for a replay

**Found by** an independent tester (a model) of the clients.

**How it showed.** With the shop's host name as its endpoint, `burst replay` printed `succeeded` and exited with 0. Nothing had been replayed.
`burst invoke --id url:X` printed the shop's page as the result.

**Cause.** The client [requires a response to name an invocation](success-after-a-redirect.md). A function URL names one too, and the client cannot compare
an ID that the gateway chooses.

**Fix.** A function URL's responses carry `Burst-Function-Url`, which a handler can neither set nor remove, and the client refuses them for every request.
The sandbox policy could not serve as the marker, because a site's proxy removes it. A check of the replay's ID would have left the submits.

**Test.** `TestClientRefusesAnEndpointThatIsAFunctionURL` fails without the fix, in all three requests. The tester's case passes.

**Cost.** One header. A gateway that has not been upgraded does not send it.
