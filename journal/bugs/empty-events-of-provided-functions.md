# An empty event and AWS's Go and Ruby clients

Found by an independent tester (a model) of the clients: an invocation without a body saved an error before the handler ran.

**Cause.** Only the Python and Node.js bootstraps and the Lambda API replaced an empty event with `{}`.

**Fix.** `Session.Invoke` replaces it for every runtime. `TestEmptyEventArrivesAsAnEmptyObject` fails without that.

The other replacements stay. The Lambda API's decides the stored event and its hash, which a repeated ID must match. The bootstraps' are needed
while a host of an earlier release can run a new snapshot.
