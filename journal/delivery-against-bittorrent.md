# Delivery against BitTorrent, and the shaper against tbf

## Method

Fifteen processes, each in its own network namespace on one bridge: three sources and twelve receivers of 24 MB of
random bytes. Both ends of every veth pair have `tc qdisc ... tbf rate R burst 190kb latency 100ms`. Connections are
open beforehand, all receivers start at one agreed time, and the figure is when the last has verified everything.

- **burst:** a small driver around the production `origin` and `swarm` packages with a static member list,
  `GOMAXPROCS=2`, mutual TLS and 26 kB chunks. In the shaper rows the built-in shaper replaces tbf.
- **BitTorrent:** Debian's libtorrent 2.0.8 through its Python binding. It is tuned in its own favour: a full mesh
  by `connect_peer`, unlimited unchoke slots, TCP only, a 20 ms tick, pieces of 16 or 64 KiB, no TLS, and no tracker,
  DHT, PEX or local discovery. Pieces have priority zero until the start.

The machine was a shared 32-core AMD EPYC VM, so the load average is given. The runs alternate.

## Results

| Link, load average | burst, shaper | burst, tbf | libtorrent, tbf | One link |
| --- | --- | --- | --- | --- |
| 200 Mbit/s, 24-41 | 1,125 / 1,051 / 1,218 | 1,114 / 1,098 / 1,103 | 1,115 / 1,104 / 1,235 | 960 ms |
| 200 Mbit/s, 105-130 | 2,125 / 2,397 / 2,176 | 2,633 / 1,770 / 1,840 | 1,851 / 1,523 / 1,616 | 960 ms |
| 1 Gbit/s, 35-54 | 813 / 848 / 494 | 807 / 577 / 301 | 718 / 416 / 254 | 192 ms |

**The goal of 2x faster than BitTorrent is missed.** I expected choking and rarest-first to cost it several times the
bound. A tuned, connected mesh of twelve is within 1.15x of one link, so nothing can be twice as fast, and we tie. When
processors are short it is faster than we are: we use about 11 ms per MB, with TLS and SHA-256. What the trees add
is not measured here: fewer than 40 connections at any fleet size, access order, fault priority and the origin's bound. I
did not run libtorrent with default settings or at a larger scale.

**The shaper agrees with tbf when processors are available:** medians of 1,125 and 1,103 ms. When they are not, it is
slower than tbf, so it does not flatter our figures.

**Pacing loses throughput on a starved machine.** Its bucket holds 1 ms of link time plus 64 KiB, and a later wake-up
loses the rest. At 200 Mbit/s under tbf and a load average of 80 to 100, runs without pacing took 1,207 / 1,178 / 1,167 ms,
against 1,698 / 1,265 / 1,091 ms with it. I kept it, because a deeper bucket would put as much bulk ahead of Raft and faults.
