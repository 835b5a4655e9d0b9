# Rolling upgrades

**Status:** built. The upgrade from 315b97f still restarts the cluster, because that binary speaks one protocol and marks a disk at its first start.

## Problem

Every release so far changed a message or a stored format, and so needed a restart of the whole cluster: 4 s without service, and no way back. One node at a time took 37 s of outage.
[An earlier negotiation](cluster-version.md) was withdrawn when the protocol changed.

## One number

| Option | Verdict |
| --- | --- |
| Each connection negotiates a protocol, and code asks what its peer speaks | A message often passes through a third node or into a log, so the peer is not its last reader. Every call site would need a connection. |
| Raise the version by itself once all nodes support it | The last restart would end the way back, before anyone has seen the new release under load. |
| A command in every group | Every state machine would store it, and hosts and gateways would still need another source. |
| **One active version in the store directory, raised by an operator** | A new binary behaves as the old one until then. The protocol's number follows from it. |

A node offers the protocols from the active version up to its own, so the same number refuses an old binary after the finalization. A node that lags in learning of it is only conservative.

The earlier design rejected the directory because a shard's entries could reach a store before it. Since then a link sends each directory ahead of everything that follows, for the sake of recovery.
So a store takes its version only from the directory that its own engine has adopted, and writes the disk's tag ahead of that. A snapshot travels on another connection, and is refused while it is newer than its receiver.

The finalization needs every store to be live, and every member of the gateway's view to support the version. That check can race with a rollback. The node then exits when it
learns of the version, or is refused, and applies nothing that it does not know.

A new cluster is founded at its binary's latest version. Taking a directory without a version for "latest" was tempting, since such a cluster has no way back. But one store with a
disk from before the upgrade would then raise the version alone.

## What a change must do

The rules are in the package comment of `internal/clusterversion`. The least obvious: a new field of a stored message needs the gate even if the old binary may ignore it, because that
writes unknown fields last, and the checksum covers the bytes.

## The test

`TestUpgradeAndRollbackNodeByNodeUnderLoad` upgrades nine nodes, rolls them back, upgrades them again and finalizes, under `burst verify` with calls, queues and deploys of every runtime. After each step the cluster must
be fully replicated, which needs equal checksums, and no store may have installed a snapshot. Its first run found that the client asked for a change ID, which the finalization does not take.

Two pinned commits would stay valid for ever and test nothing that is shipped, so one side is the working tree. The other is the last commit of cluster version 6. Version 7 is the record of a
[gateway's open drain](bugs/drain-of-an-absent-gateway.md#the-catalog-stores-it): a new call, a new command, and a new effect of one that every gateway's restart sends.

With the gate of that effect removed, one store of three was outvoted during a gateway's drain, and agreed again after its undo. The status between two steps would have missed that, so a store now logs each
conflict of checksums, and the test requires that none did.
