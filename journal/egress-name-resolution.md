# Resolving names for sandboxes

## Problem

The host dialed `HOST:PORT` through Go's shared resolver, which merges concurrent lookups of a name and caches nothing. One lost
query therefore held every sandbox's connection for the 5 s of `resolv.conf`: 117 of 280 invocations with a 2 s timeout saved
it. Go also tries the addresses of one family in series, so a silent first address took the client's whole timeout in 20 of 20.
A plain process succeeds there, because its timeout applies to each address.

## Options

| Option | Verdict |
| --- | --- |
| Real addresses in the sandbox | A snapshot would keep those of the deploy, and each would need a listener and an address in the namespace. |
| Resolve when the sandbox does, through a name server in its namespace | A missing name would fail in `getaddrinfo`, as it should. But every sandbox that connects would pay for the UDP routing rules, and a cached address needs the lookup at `connect` anyway. |
| A DNS client library in the host | It returns TTLs, but hosts files, search lists, reloading and address order would be ours to write. |
| Go's resolver, one for each lookup, over a cache of messages (chosen) | Go applies the configuration, and `dnsmessage` parses the replies that pass its `Dial` hook. |

The hook also repeats a query after 200 ms, so even the lookup whose packet was lost usually succeeds. Expired answers are never served.

Addresses are raced 100 ms apart, the minimum of RFC 8305. Its usual 250 ms would fail a client with a 200 ms timeout that a plain
process survives. A distant server with several addresses sees some connections that close at once. We do not rotate addresses,
because a list may name a primary first.

## Wrong guesses

- A private `net.Resolver` ignored the mock that the corpus installs in `net.DefaultResolver`, so those tests asked the machine's
  name server, and failed. It now dials as the default resolver does.
- With 4,096 connections in sequence, a test's connect hung. A gate sent an admitted SYN only once, which is too few if that SYN
  only ends an earlier connection from the same port. It now forwards the retransmissions too, and the hang has not returned.
