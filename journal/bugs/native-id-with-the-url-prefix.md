# A successful native invocation whose ID starts with `url:` was replayed

**Found by** an independent tester (a model) of the clients.

**Symptom.** After `burst invoke f --id url:1` had returned `{"statusCode": "PAID"}`, it was listed as failed, and `burst replay --failed` ran it again.

**Cause.** The host recognized a function URL's request by its ID's prefix, which is not reserved.

**Fix.** The event must also be a function URL's: its `requestContext.requestId` has the prefix. Refusing the prefix would break programs that follow the
released docs, and the caller kind is neither stored nor sent to hosts. The IDs of replays are unchanged, because a repeat must find a stored one.
Results that are saved already keep their outcome.

**Other prefixes,** by the code. `replay-` was already checked against the event. A native ID that equals a URL's `url:` or `url-token:` ID gives that request 422.
A native `call-` ID with the same event can make the replay of an earlier release's call a 409. One in the exact form of such a call, `call-`, 32 hexadecimal digits
and two numbers, is replayed as that call. None of these makes a success a failure.

**Cost.** The host parses the event of a 5xx response. `burst replay` reads the event if a replay has already ended with one.

**Test.** `TestNativeInvocationWithTheIDPrefixOfAURLHasNoHTTPError`. Two older tests gave a URL's request no such event, and now do. On real nodes, 3 of 3 were replayed before, and none after.
