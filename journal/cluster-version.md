# The cluster version

## Problem

The manual prescribed rolling upgrades, but stores exchanged no version. A replica ignores unknown protobuf
fields, and the catalog skipped a command that it could not decode, so the first new command would have made
replicas differ without any error.

## Options

| Option | Why not, or why |
| --- | --- |
| A field in the directory, raised through its Raft group | A shard's entries can reach a store before the directory does. That store could hold new commands under the old format tag. |
| A command in every group | Exact, but every state machine has to store it, and it does nothing for snapshots or for the format tag. |
| Mark the disk at the first start of the new binary | Simplest, but a store could not go back during an upgrade. |
| A number that only rises, carried by every frame and snapshot | Chosen. A maximum needs no consensus, and the receiver saves it in the same write-ahead log before the entries that follow it. |

Any store raises the number once all members are live, support it, and have the same directory version. The last
condition keeps a store with an old directory from overlooking a member.

## Making the first release refuse

That binary cannot be changed, but it compares a one-byte format tag at start. The cluster version is saved as
that tag, so it refuses upgraded data with "unsupported format". With an empty disk it has no tag to read. The
other stores then ignore its frames, so its recovery polls get no answer and it never starts Raft.

## "Not the leader"

The error is now a status detail. The message is unchanged, because old gateways match it. No fallback was needed in
the other direction: a gateway that does not recognize a rejection treats the try as one of unknown outcome, which
can only turn a definite refusal into a 503.

## Withdrawn

The protocol between nodes then changed incompatibly, and an upgrade became a restart of the whole cluster. The negotiation went with it.
The third option remained, in which the first start marks the disk, until [rolling upgrades](rolling-upgrades.md) were built on the first.
