# One protocol version, checked in the handshake

## Problem

The redesign of the invocation path replaced nearly every message between nodes. The previous release upgraded one node at a time, and paid for it with a cluster
version that stores negotiated, a gRPC twin of the chunk exchange, and about ten branches on `Unimplemented`.

## Options

| Option | Verdict |
| --- | --- |
| Keep the old path beside the new one for a release | Two invocation paths, and mixed clusters that nobody measures. Rejected. |
| A version field in each service's first message | Every service repeats the check, and an old node ignores a field that it does not know. |
| The version in the TLS server name | It would need new certificates. |
| **The version in the ALPN name** | Chosen. One check covers gRPC, frames and both directions, before any byte of a message. |

gRPC appends `h2` to every list of protocols, so the handshake with an old node succeeds with `h2`. The refusal is therefore in `VerifyConnection`, which also has the
peer's name for the log. The old node can only report "bad certificate", which the changelog explains.

## What it costs

An upgrade is a restart of the whole cluster, and runs that it interrupts run again. `test/upgrade` stops a loaded cluster of the last release, starts this one, and reads
every acknowledged ID. It also replaces single nodes by mistake, first a host, then a scheduler, then a store: the others keep serving and nothing is lost. Builds with the same
protocol version still replace each other one node at a time.
