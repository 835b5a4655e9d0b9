# Hosts that come and go

## Problem

An autoscaler stops machines with SIGTERM and starts them from an image. Stopping 4 of 12 hosts that way reran 240 invocations, and the cluster stayed
degraded until someone forgot each name. A new host needed files from the machine that keeps the authority.

## Leaving

`burst drain` marks the node, and outlasts its restarts. A host that used it at SIGTERM would come back drained from every reboot, so leaving marks the epoch.
Deleting the node's row at its exit was rejected: the row holds the cell, and a rolling restart would move hosts between cells and their chunks' ownership with them. The row
is hidden, and is deleted after an hour like that of a host that crashed. A host that an operator has drained is never forgotten, or it would take work when it returns.

The host stops after 500 ms without work, because stores use a credit for up to 400 ms. It stops at once when its lease lapses, so stopping a whole cluster takes seconds in any order.

## Joining

| Option | Verdict |
| --- | --- |
| The authority's key on the stores | One stolen disk would mint certificates for 20 years. |
| The token is a short-lived certificate | Something must still renew it, and a renewal by certificate makes every leak permanent. |
| A bearer token in the catalog | It could be revoked, but the certificates that it has obtained could not. It would cross a gateway's port, often in clear text. |
| **An intermediate authority on each gateway, and a signed token** | The signer expires with the gateway's own certificate, which is a full member already. No state, and no secret is sent. |

The token has about 1,300 characters, because it carries its signer's certificate so that any other gateway can redeem it.

## Slots for an autoscaler

The need of a function is the larger of its unfinished invocations and its prewarm. The catalog deleted a scheduled prewarm when it had run, a minute before the sale, which
would have told an autoscaler to shrink just then. It now keeps the last one of each function. For the same reason the figure is absent, and not low, while a shard does not answer.

Refused requests are not counted. They include retries and the refusals at a cap, for which more hosts do nothing. A target of 80% grows a saturated fleet by a quarter in each step.
