# Lambda's Invoke API

## Problem

A stock SDK retries after a timeout, and Lambda then runs the function again. The retry has to join the first run,
without any change to the caller and without adding work to the start path.

## Decisions

**Accept, then wait, as two calls.** The native API waits on the submit's stream. This API waits with a separate read,
which costs one more call but delays no start. It lets the handler keep the payload only until the decision, and still
submit it a second time: callers restored from one snapshot can repeat `amz-sdk-invocation-id`. A 409 there would be
safe but would fail a valid call, and hashing the payload into every ID would hide the ID that the caller knows. So
only a mismatch gets a derived ID.

**Verify signatures here.** Signing the request again with the Go SDK's signer looked like the library solution. That
signer decides for itself which headers to sign, and a verifier must take the client's list. The canonical request is
20 lines, and the tests check it against real clients.

**One memory account for unverified bodies.** The signature covers the body, so the body is read before the sender is
known. The gateway's budget is fair among functions, and a sender without a token could have taken it all by naming
many. All Lambda requests share one account, which can hold half of the budget. The cost is that large Lambda
payloads of different functions compete with each other.

**Refuse aliases.** Running the current version for `payment:prod` would be convenient and sometimes wrong.

**No retries inside the gateway.** They would hide a failover from the SDK, but break the 50 ms promise. An unconfirmed
record is a 500, which every SDK retries under the same ID.

## What the tests found

- A payload one byte above the limit reached the Go SDK as "connection reset by peer", not as 413: the server closed
  the connection while the SDK was still sending. Errors now discard up to 24 MiB of the body first.
- Three tests with a wrong token were accepted. The verifier was right: the Go SDK caches its signing key by access
  key ID, and had signed with the earlier token. The user guide now warns about it.
- The retry test failed with Debian 12's AWS CLI 2.9.19: every retry started a new run. We had taken the header in
  Debian's botocore as proof for Debian's CLI, but the CLI has its own copy, which sends no `amz-sdk-invocation-id`
  (2.36.47 does). Nothing else in a request identifies a retry, and joining by payload could swallow a second real order.
  The test is unchanged, CI installs the current CLI, and the guide names the limit.
