# Success after a proxy's redirect

**Found by** an independent tester (a model) of the clients.

**How it showed.** With an `http://` endpoint behind a proxy that redirects to `https://`, `burst invoke` printed
`{"invocations":[]}` as the result and exited with 0. Nothing had been submitted.

**Cause.** `net/http` repeats a POST as a GET after 301, 302 and 303, and that GET is the listing. The client took any 200
for a result, and any 2xx for the acknowledgement of a change.

**Fix.** The client follows no redirect, also with a caller's `http.Client`, and its error names the target. That alone would
leave a proxy's own 200, so each response must also prove what it answers:

| Request | Evidence |
| --- | --- |
| Submit, read, replay | `Burst-Invocation-Id` equals the request's ID if it chose one, and `Burst-Version` is present |
| Logs, event | `Burst-Invocation-Id`, which the gateway now sends there too |
| Every change | `Burst-Change-Id` equals the request's |
| Status and lists | The members that a gateway always sends |

One marker header on every response would have been simpler, but a new command must be able to inspect, deploy to and back up
a cluster that has not been upgraded yet. An empty JSON list from another server still passes for an empty list of functions or tokens.

**Tests.** `TestNoMethodFollowsARedirect`, `TestNoMethodAcceptsAnotherServersSuccess` and `TestResultOfAnotherInvocationIsAnError`
fail without the fix. The tester's case with HAProxy passes.

**Cost.** A proxy must pass the `Burst-` headers on. An endpoint that worked through a 307 or 308 must be replaced by its target.
`burst logs` and `burst event` need an upgraded gateway.
