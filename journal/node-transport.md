# Transport between nodes

## Problem

Four roles exchange three kinds of traffic: small control messages with a 50 ms deadline, page faults that block a
handler, and bulk working sets that fill a 1 Gbit/s link. All of it needs mutual TLS. A local cluster must also cap
each node's link and cut a node off, without root-only network setup for each of several hundred processes.

## RPC: gRPC or our own framing

| Option | For | Against |
| --- | --- | --- |
| Own length-prefixed frames on TLS | Fewest goroutine hand-offs for each message | Flow control, cancellation, reconnection and error codes are ours to write and to get wrong |
| gRPC with protobuf | Typed contracts from the first minute, so eight parts could be written side by side | An HTTP/2 stream for each call; a reader and a writer goroutine for each connection |

We chose gRPC on an estimate, not a measurement: about five calls for each invocation at some tens of microseconds
each is small beside a restore of 3 ms. Paths with many small messages (Raft, placement, chunks) use long-lived
streams with batches, where the cost for each call does not apply.

Settings that differ from gRPC's defaults, and why: static flow-control windows (the estimator's pings cost a
round trip's worth of wake-ups on connections that are idle most of the time), no read buffer (TLS has one; 32 KiB on
each of a store's thousands of connections), no idle timeout (connections must be open before the burst), and a
reconnect backoff from 20 ms to 1 s instead of 1 s to 120 s.

gRPC's keepalive has a 10 s floor and pings idle connections. `TCP_USER_TIMEOUT` of 4 s costs nothing while idle, and
bounds the time that TCP's retransmission backoff adds after a partition heals.

## Priority on a first-in, first-out link

The shaper must give no priority, since a real link gives none. Priority therefore comes from the senders: one token
bucket at 95% of the link rate, which faults enter directly and bulk payloads enter one at a time. A fault waits for
at most one bulk payload. `TestFaultOvertakesQueuedBulk` queues 200 payloads and checks that on a fake clock.

The buckets hold 64 KiB plus 1 ms of link time, because an idle Go process wakes a timer up to 1 ms late, and a
shallower bucket would lose that time on every sleep. The consequence: a single message under about 190 KB passes the
shaper without serialization delay, as it does under `tbf` with the same burst size.

## Isolation

`burst cluster isolate` blocks reads, writes and dials in the wrapped connections instead of installing firewall
rules. Peers see silence and no reset, and nothing is lost if it heals in time, which is what TCP makes of dropped
packets. It differs in one way: the kernel still completes handshakes and acknowledges until its buffer is full, so
`TCP_USER_TIMEOUT` does not fire. Partitions between separate machines cover that case.

## Clocks

`Burst-Start-Latency-Ms` spans two machines, whose clocks can differ by more than the latency itself.

- Summing elapsed times hop by hop leaves out the time in the network and in socket queues, which is where an
  overloaded system hides latency. Rejected.
- Taking the midpoint of a round trip, as NTP does, adds error on one machine, where the true offset is zero.
- Chosen: each sample bounds the offset to an interval, and the offset moves only when it lies outside. The error
  never grows, it is at most the shortest one-way delay, and it is exactly zero on one machine.

## Ports of a local cluster

A restarted node keeps its URLs, so its ports must stay free while it is down. Free ports found by binding port 0 are
in the ephemeral range, where any outgoing connection may take them. Each cluster instead gets a random address in
127.0.0.0/8 and fixed ports below that range.
