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

## Slow uploads of a known sender

A signature cannot be checked before its body's last byte, so nothing in one request tells a valid upload from a wrong one. An earlier request of the same sender can.

**Fix.** A gateway remembers the last 16,384 pairs of IP address and access key ID that have proved a signature. Their uploads are not displaced while they are the minority of those that a request could displace.
As the majority they are treated as before, so a new sender still finds room in an overload by known ones. The pair authorizes nothing, and the credentials are unchanged.

On separate processes and two shared cores, a gateway with 1,024 descriptors got 400 wrong uploads a second. They and the slow valid ones had 340 kB and took 1.2 s. Three alternating runs:

| Of 49 valid dry runs | Before | After |
| --- | --- | --- |
| Slow ones served | 21, 17, 19 | 49, 49, 49 |
| Fast ones served | 49, 49, 49 | 49, 49, 49 |

| Rejected | Why |
| --- | --- |
| Require a key ID that names a token | Existing credentials have any ID. |
| Check the signature against `X-Amz-Content-Sha256` first | Lambda does not require that header, so clients need not send it. |
| Trust the connection | A proxy shares it among senders, and a client's second connection would be unknown. |
| Forget a sender after a wrong signature | A flood with the same pair then changes its standing all the time. If it stays known, all uploads are alike, as before. |
| Take the majority among all uploads, and do not count known ones for their function | Built, to cover a flood over many names that include the valid one. A second tester (a model) found that a known sender's overload then displaced quieter functions' uploads: 64 to 75 of 240, against 4 to 15. `TestKnownSendersOverloadDisplacesNoUploadOfASmallerAccount` shows that. |

**Tests.** `TestFloodDisplacesNoUploadOfASenderThatHasProvedASignature` fails without the fix, and `TestNewSenderFindsRoomAmongTheUploadsOfAKnownOne` guards the majority rule.

**Cost.** About 2 MB at most. While known senders hold up to half of a full share, an unknown one has as little as half of its former time for its body.

**Open.** A sender's first upload to a gateway can still be displaced (`TestFloodDisplacesNoFirstUploadOfASender` is the expected failure), as can any if the flood has its key ID and comes through the same proxy.
When a flood fills the memory under other functions' names, a further request for this function can displace its known uploads too.
The limits on stalled requests and on the memory for events do not know senders.
