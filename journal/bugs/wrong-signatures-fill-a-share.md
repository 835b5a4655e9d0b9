# Uploads with a wrong signature filled a function's share

**Found** as a lead by an independent tester (a model). On a real gateway with 1,024 descriptors, 400 connections uploaded 340 kB/s each to one function with a wrong signature.
Of 101 further signed requests for it, 94 got 500 before their signature was checked. None did for another function, or without the uploads.

**Cause.** A signature covers the body, so `httplimit` charges an unverified request to the function that it names, and aborted only stalled ones.

**Fix.** A signed request that does not fit displaces an upload whose body is incomplete, of an account that holds at least as much. The older half of the uploads is exempt,
so honest ones finish under any overload. Of the others the oldest goes first, so a new request has until half of them have been replaced.

| Rejected, on paper | Why |
| --- | --- |
| Displace the oldest upload | Under honest overload no upload finishes. |
| Abort uploads above half of the share in the periodic sweep | Senders that reconnect at once fill the share between two sweeps. |
| Return a displaced request's charge at once | A client that does not read its answers then holds handlers without a bound. |

**Tests.** `TestUnverifiedRequestsLeaveRoomForASignedOneOfTheirFunction` fails without the fix, for one function name and for many. It replaces an expected failure whose
requests had no handler, and so could not be told from verified ones. Two tests beside it guard the exemptions and the bound. On separate processes, the case above
had 63 of 72 signed requests refused before the fix, and 0 of 105 after it; one missed its decision deadline.

**Cost.** While a share is full, an honest upload may get its retryable 500 midway and not at its start, and each new signed request scans the uploads.
Displaced requests may exceed the share by a sixteenth of the memory for requests until their handlers return. A slow signed upload can still lose to a flood of new ones.

## Valid uploads displaced each other

**Found by** an independent tester (a model) of that fix, with correctly signed uploads of 340 kB that took a second each. The table has single runs of 6 s at 600 a second, on a shared machine.

| | Served | 500 | No response |
| --- | --- | --- | --- |
| Without displacement (the tester's run) | 1,650 | 1,950 | 0 |
| With it | 1,090 | 924 | 1,586 |
| With the first fix below | 1,555 | 1,719 | 326 |
| With both | 1,648 | 1,952 | 0 |

- Each arrival replaced a valid, partly sent upload. An account now displaces nothing for a second after one of its older uploads has proved its signature.
  Displacing only after a failed signature was rejected, because a flood need not finish any body. The flood above still refuses none of about 200 signed requests.
- A displaced body could not be discarded, so net/http read it before it sent the response, and the connection was closed as idle meanwhile. Such a response now closes the connection, and goes first.

The same tester found that a stalled upload which was aborted for memory got 408, which boto3 does not retry. Its read error now includes `ErrNoMemory`, so it gets 503, or Lambda's 500.

**Tests.** `TestOnlyAnOldUploadWithAValidSignatureSuspendsDisplacement`, `TestResponseDoesNotWaitForABodyThatCannotBeDiscarded` and `TestOnlyAReadThatTheLimiterAbortsReportsNoMemory`.

**Cost.** During a flood, each slow valid upload that ends lets its function's signed requests be refused for up to a second. [A later fix](valid-uploads-suspend-displacement.md) shortens that.
