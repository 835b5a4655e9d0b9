# Calls between functions

## Problem

A storefront called payment through an AWS SDK and a gateway. Its host died, the rerun's SDK drew a new ID, and the buyer
was charged twice. Under overload, 35 of 282 admitted purchases failed halfway, because their calls were refused like any arrival.

## The ID of a call

| Derived from the caller's invocation and | Verdict |
| --- | --- |
| The call's ordinal | Tolerates timestamps in payloads. But parallel calls arrive in any order, so a rerun could get another call's result: a wrong answer. |
| The payload | Order does not matter, but a second, intended call with the same payload would not run. |
| The payload, and the number of identical calls before it (adopted) | Both work. A payload that differs between runs is another call, which the manual states. |

The count has two traps. An SDK's retry must not advance it, so tries are grouped by the SDK's own ID. And a call that ended
without an answer must give its number back: otherwise run 1 is refused at 0 and succeeds at 1, and run 2 succeeds at 0.

Retries of asynchronous callers added a third. With equal IDs, the retry would get its callee's saved failure forever. With
new IDs, it would repeat the payment before the failed mail. A retry therefore reads the earlier rounds' calls first, and keeps
the successes. A property test draws refusals, lost answers, failures, reruns and retries, and requires the exact number of successes.

## The path

| Option | Verdict |
| --- | --- |
| Forward to a gateway | Needs a credential for hosts, failover between gateways and one more hop. |
| The host submits, with the gateway's own invoker (adopted) | No gateway is involved. A host opens its streams to the stores only when it first runs a caller. |

The endpoint shares the Runtime API's port, and the first bytes of a request select it, so a start opens no other listener.
`--allow-invoke` would have let a deploy token reach any function through its own, so the gateway checks each new callee against the token.

## Overload

The endpoint waits out refusals, since an SDK gives up after three tries. That alone deadlocks: callers take every slot and
wait for callees that get none. The scheduler has to keep slots from arrivals whose function makes calls.

The checkout of the manual, through nginx: 150 clients for 14 s on 48 slots, while a host, a gateway and a store are killed in
turn. One run of each, with named and with derived IDs, on a local cluster on a shared 32-core virtual machine at a load average of 30 to 75,
so the counts show correctness and not throughput.

| | Admitted | Completed | Failed | Failed after a charge | Orders with two keys |
| --- | --- | --- | --- | --- | --- |
| Waiting only | 48, 48 | 17, 16 | 31, 32 | 2, 4 | 0, 0 |
| With slots kept for calls | 142, 180 | 142, 180 | 0, 0 | 0, 0 | 0, 0 |

None of the 15,003 requests that got 429 in the last two runs was charged. The default clients of the JavaScript SDK 3.1198, the Go
SDK and boto3 1.43 needed no change.
