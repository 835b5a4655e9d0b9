# A change without an ID that a proxy delays or repeats

**Status:** open. `TestRepeatedChangeWithoutAnIDUndoesNoLaterOne` is the expected failure.

## Problem

A client sends change A without `Burst-Change-Id`, and then change B. A proxy delivers A, or a repeat of it, after B, and A undoes B.
[Delays inside a gateway and rollbacks](bugs/change-order-and-scope.md) are fixed. The command, the Go client and the AWS SDKs identify their tries, so this concerns plain HTTP clients.

## No rule of the gateway alone closes it

The test's three requests, A, B and A, are also what an operator sends who lowers a limit, raises it and lowers it again. A gateway gets the same bytes at the same times in both cases,
and must apply the third request in one and refuse it in the other. In the same way, a delayed A after B equals a new A after B. Every rule therefore refuses some plain requests that are in order, or needs something more from the client.

These were compared on paper:

| Rule | Closes | Why not |
| --- | --- | --- |
| Require an ID | Both | Every plain request of the manual gets 400. |
| Require a precondition, as a rollback's `expected_version` | Neither fully | It breaks the same requests. The version also stays or returns across changes, and drains, pauses, prewarms and tokens have none. A precondition that does neither is a change ID. |
| Answer 307 with an ID in the location | Both | `curl` does not follow it by default, and exits with 0, so a script would take a change that was not made for done. |
| Refuse a request that equals an earlier one of the last minutes, if another change lies between | Repeats in that time | It refuses the second pause of pause, resume, pause, which is more common than the fault, and it misses delays. |
| Refuse any change for some seconds after another of its subject | Short delays | It refuses every script with two steps, and a proxy's timeouts are a minute or more. |
| Require an ID if the request has `Via` or `X-Forwarded-For` | Both, behind such proxies | It breaks plain clients in the usual production setup, and misses proxies of TCP. |
| Take the ID or the time from a proxy's header, such as `X-Request-Id` | Repeats, or delays, behind such proxies | A client that sends one value for a whole job would have its second change refused. It needs the proxy's configuration, where turning off the retries of changes does as much for repeats. |

## Decision

The API stays. The rules that close the case stop scripts that follow the manual, all of them and at once, to prevent a fault that needs a proxy's retry or delay and a second change of the same subject meanwhile.
A client that needs the order [gets an ID](../docs/api.md#retrying-a-change) with one more request. Requiring it belongs in a new version of the API.
