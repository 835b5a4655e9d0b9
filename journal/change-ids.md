# Ordering administrative changes

## Problem

A core machine froze for 10 s just after deploy A was built. The command retried through another gateway and
exited 0, deploy B exited 0, the machine resumed, and A was current again, in 3 of 3 trials. The catalog accepted the
commit of any intent up to an hour old.

The fault is wider than deploys. `TestDelayedAndRepeatedChangesDoNotUndoLaterOnes` keeps a copy of a change's first
request, lets the client finish or give up, makes a later change, and then delivers the copy. Before the fix it
failed for all five kinds of change. The copy can wait in a proxy, in a frozen gateway's socket, in the gateway, or
between gateway and catalog, where the router also repeats calls by itself.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Refuse an intent that is older than the function's last commit | Covers only a delay after the gateway has read the request. A retry opens a newer intent, so it also overwrites a later deploy. |
| A deadline in the request | Needs synchronized clocks, and leaves a window as long as the deadline. |
| A random idempotency key | Removes repeats, but a request that was never applied still arrives as new. |
| Compare and swap on the function's revision, read before the first try | Safe, but the wrong change loses: if abandoned A lands while B builds, B fails. It also needs a key beside it, to tell a caller's own first try from a rival. |
| Redirect a plain request to a URL with an ID | Would cover clients that know nothing of IDs, since one that has given up follows no redirect. `curl` without `-L` does not follow either. |
| An increasing ID from the catalog, issued before the first try | Chosen. One number is both the idempotency key and the fence, and the change that began last always wins. |

The cost is one more commit and one more round trip for each change.

## Details that took a second look

- **Bounded state without a clock.** A fence for each function would have to outlive the function's deletion for
  ever. The catalog instead keeps the answers of the last 65,536 IDs and refuses older IDs. Whatever could supersede an
  accepted ID is then still in the table, so there is no separate fence at all.
- **Refusals are answers too.** A rollback that was refused for want of a previous version could otherwise succeed
  later, through its delayed first try. Only the code is saved: I first saved the message as well, but one message names
  a host picked by map iteration, so replicas would have differed.
- **A refused change fences nothing,** or a mistyped rollback would cancel somebody's deploy. The exception is the
  deletion of an unknown function, whose first deploy may be the delayed request.
- **The client does not take a new ID after a 409.** That would be linearizable, since the caller is still waiting, but
  it is the reported symptom again: an older deploy replaces one that was acknowledged.
- **New fields sit at the top level of the command.** An old leader copies a request into the log with the fields
  that it does not know. A new follower would act on such a field and the old leader would not.
- **Removing a store** is decided in the directory group, which keeps the last ID for each store name. Without it, a
  delayed drain removes a store that has joined again under its name.
- **The ID is gRPC metadata.** A route is wrapped once, and every call made for it carries the ID.

## Requests without an ID

The gateway gets the ID before it reads the body, which covers slow uploads, its queue and its own retries. A request
that waits in a paused gateway's socket would get a fresh ID on resumption, so a gateway without a valid lease assigns
none. That guard does depend on a timer, and misses pauses shorter than the lease. Nothing on the server can
distinguish a request that a proxy has held back from a new one.

## One commit point

The first design ordered only what reached the catalog's `Apply`. Four things did not:

| Escape | Cause | Now |
| --- | --- | --- |
| A superseded drain answered 409 and removed the store | The gateway wrote to the directory group first, and that group knew nothing of an undo | The catalog decides and keeps a pending removal, which its leader carries out and retries |
| A refused change took effect when its ID was repeated | A failed build, an update of an unknown function and other refusals by a gateway were never saved | `withChangeID` saves every final refusal before it sends it |
| A revoked token's deploy committed | The token was checked once, before an upload and a build of any length | An ID is issued to a token, and the commit checks that the token exists |
| A deploy token used others' IDs, and read their descriptions in the error | IDs had no owner | The same binding; a foreign ID and an unissued one get the same answer |

- **Reversing the two writes of a drain** would have been a two-line fix, but the directory can refuse (too few stores) after
  the catalog has committed, and a gateway can die between the writes. The catalog's leader therefore puts the list of active
  stores in the command, and `Apply` subtracts the pending removals.
- **Saving every 400** broke the retry of a deploy on paper: an upload that is cut off also ends in a parse error, and the
  client repeats it under the same ID. A failed read of the body is now 408, which leaves the change open.
- **A refusal can lose a race** against another try that succeeds. The gateway then answers 503, and the repeat gets the
  saved answer. Checks that depend on time or on the store list moved into the catalog, so that a saved answer precedes them.

## One token expired the IDs of all

The window of 65,536 IDs was shared, so a deploy token could end every other caller's open change by requesting that many.

| Option | Why not, or why |
| --- | --- |
| A rate limit for each token | Shortest, but it only delays the effect, and several tokens add up. |
| Keep open IDs beyond the window | They need the fences of later changes, which the window has dropped. |
| A window for each token, and the last applied change of each subject kept as its fence | Chosen. The price is one row for each name that was ever changed, which the shards already keep for a deleted function. |

An expired ID has no row, and neither had an open ID of the last release. The first new ID therefore expires all earlier ones, and until
then the old command keeps its old effect, because replicas apply the ends of their logs after the upgrade.
