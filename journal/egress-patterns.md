# Wildcards, networks and port ranges in the egress allowlist

## Problem

An allowlist had up to 64 exact addresses, each with a listener in the sandbox's namespace. A Redis cluster, a bucket's virtual host or a provider with regional names
cannot be listed that way, and `10.0.0.0/24:6379-6390` would be 3,072 listeners.

## Options

| Option | Verdict |
| --- | --- |
| A local route for the network, and a listener on `0.0.0.0` for each port | Each sandbox pays for every port of a range, and cannot bind those ports itself. |
| `TPROXY`, or a BPF `sk_lookup` program | One listener would do, but hosts would need netfilter modules or BPF privileges. |
| A seccomp notification for `connect` | Every connection of every function would pay a round trip. |
| **Open a listener at the first SYN** | Chosen. The monitor of denials already reads each SYN to a foreign address, which the kernel cannot answer. |

The address must stay foreign, or the kernel would reset a SYN to its second port. The listeners therefore use `IP_TRANSPARENT`, and so does an exact entry inside a network.
For the same reason loopback cannot be opened on demand, and IPv6 has no default route there, so those two are expanded into exact entries. My first plan closed a listener after its handshake. Nothing would then reset a
write to a connection that the host has closed, so a sandbox keeps its latest 256.

## Names

A wildcard's name gets its address in `240.0.0.0/5` when the sandbox looks it up. A copy may connect to an address that initialization looked up, so the snapshot records these names. Numbering them would
give an address different meanings in two copies, which may share it through a database. It is a hash of the name instead.

## What a pattern never allows

The check follows the host's lookup, because the owner of a name chooses its addresses. It refuses link-local, multicast and unspecified addresses, and each port that a node advertises: at its advertised address,
and on the host's own machine at any address. Refusing every port of a node's machine would have excluded a database beside a node, and refusing a port number everywhere would have excluded 443 once a gateway uses it.
A host cannot know another machine's other addresses, nor the HTTP port of a store that has never answered it.

## Not built

UDP for patterns. A datagram to a port without a socket leaves no packet for the monitor, since routing rules deny it first.
