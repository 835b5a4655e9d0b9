# From 100 to 2,000 hosts on separate machines

All runs used lent 8-core AMD EPYC virtual machines (Linux 7.3 and 6.18 mixed), with several host processes on each.
Their network is a software tunnel that runs on the same cores: a round trip is 2 ms idle and about 4 ms under load,
and hosts on one machine share roughly 1 Gbit/s. System calls and wake-ups cost several times what they do on the
development machine. Unless stated, a figure is one run. The current figures are in `docs/performance.md`.

## 1. One machine was not enough

The first full `burst`, 100 hosts on a shared 32-core machine, gave every answer right and a p99 start of 69 s, with
3,375 reruns from expired leases. My guess was CPU contention from other work. That was part of it; the larger part
was 26,000 memory cgroups, whose cost in the kernel is quadratic (`sandbox-density.md`), and sandboxes that had the
same scheduling weight as a whole node.

## 2. Gateways on 2-core machines

104 hosts, commit `dfaf44c`: p99 start 10.6 s (`burst`) and 8.2 s (`cold`), 22-24% accepted at first try, no wrong
answer, origin 1.01x. Both gateway machines were at 100%, a third of it in the tunnel and a sixth stolen. Each 503 was
retried, which fed the overload. With 8-core gateways (and the commits of the next four minutes): p99 155 ms, 91% at
first try. A gateway needs about 1.5 ms of CPU for each invocation there.

## 3. Round trips in the decision

At that point the median decision took 22 ms: placement 10-14 ms (leader to scheduler to host and back), then a commit
of 8-16 ms. Reserving slots ahead (`reserving-ahead.md`) took placement to under 0.25 ms for 99% of arrivals, and
deeper pipelining shortened the commit (`store-commit-path.md`). Together, and with stores on 8 cores instead of 4:
median decision 9-12 ms, 100% at first try. They were not separated on real machines.

## 4. Chunk size

Each key-dependent fault moved 26 kB for one 4 kB page. 128 hosts, `burst`, commit `bb9eee5`:

| Chunk | Start p50 / p99 | Overhead p50 / p99 | Host CPU for each start | Bytes for each start |
| --- | --- | --- | --- | --- |
| 64 KiB, first burst on fresh machines | 20.7 / 171 ms | 141 / 742 ms | 27.8 ms | 299 kB |
| 64 KiB | 16.8 / 83 ms | 118 / 378 ms | 25.7 ms | 297 kB |
| **16 KiB** | 14.9 / 56 ms | 98 / 282 ms | 22.7 ms | 125 kB |
| 8 KiB | 14.2 / 73 ms | 99 / 350 ms | 23.6 ms | 100 kB |

I expected CPU to fall with the bytes. It fell 12% while bytes fell 58%: the cost is for each fetch, not for each byte.
The first row shows that a machine's first burst is twice as slow in the tail, so it cannot be compared with later ones.

## 5. Working sets without a warm-up event

`onsale` at 512 hosts (`8a72465`): p99 start 774 ms, although the ledger saw the event delivered within 150 ms. The
working set ended where a restored copy becomes idle, so the path from there to the handler was over 100 serial
faults. It hit the version deployed in mid-burst and every long-tail version. A dry invocation at deploy
(`language-bootstraps.md`) fixed it. The same run filled whole long-tail versions after 128 misses (2.7 GB from the
origin in 25 s); the trigger is now a share of the version's size. With both, at 2,000 hosts: p99 47 ms.

This is why start latency is measured in the handler and not from the header.

## 6. Delivery ahead in `cold`

The whole tail of `cold` is its first 300 ms. I suspected that delivery ahead competes with the first hosts. At 512
hosts the p99 was 172 and 93 ms with it, and 95 ms without: no visible difference, so it stays.

## 7. A store's restart

A store with 9 GB of chunks scanned them for 25 s before it joined Raft. Segments now have index files
(`chunk-storage.md`).

## 8. The long tail after caches were lost

After every host had restarted with an empty cache, a lone cold start took 170-270 ms on an idle fleet, and the
long-tail p99 was 776 and 1,429 ms in two runs. The origin remembered holders that had nothing, and searched about a
hundred hosts over new connections before it read a chunk again. Eviction causes the same. A second read is now granted
at once when the first is over 30 s old. A third read still needs the search, which promise 4 requires. The effect of
this change alone was not measured.

## 9. Deploying 6,000 versions

| Hosts | Gateways | Deploys in flight | Rate |
| --- | --- | --- | --- |
| 128 | 6 | 96 | 26 a second |
| 640 | 10 | 160 | 26 a second |
| 2,000 | 10 | 200 | 16 a second |
| 2,000 | 10 | 320 | none in 200 s |
| 2,000, after the fix below | 10 | 120 | 19 a second |

Wrong guess: that builds were confined to the hosts with the oldest CPU. Any host that can mask its CPU now builds,
and the rate did not rise. The stores are the likely limit. Each deploy makes all replicas read and hash every chunk
that it shares with earlier versions, the whole interpreter, and at 2,000 hosts two thirds of the deploys also waited
out the 3 s for preseeding.

The fourth row was a collapse. A coordinator returns once a majority has answered, but the slowest replica went on
checking batches that nobody waited for. One store had 463,000 goroutines, spent a third of its time scanning their
stacks, and lost Raft elections every few seconds. A replica now checks four batches at a time and drops cancelled
ones, and uploads back off. The 320-deploy load was not repeated. Not tried: trusting a chunk that was verified in
the last minute, which should remove most of the work.

## 10. Mistakes in the method

- A script wiped a cluster while the benchmark was still replaying results, which showed as 437 changed results.
- Each generator computed its own start time, and two disagreed, so `merge` refused one `onsale` run at 128 hosts.
- A script restarted stores 2 s after killing them. Three bloated ones still held their port, and for six minutes I
  looked for a second bug in a cluster with a third of its stores down.
- A background job that deploys missing long-tail versions was never stopped, and most likely ran through the final
  `burst` and `cold` runs at 2,000 hosts: they moved 50 GB each instead of 11, and their p99 rose from 43 ms to 63-77
  and 74-194 ms. There was no machine time left to repeat them.

## 11. The ceiling

`sustained` at 2,000 hosts (`a052f2a`): 10,000 starts a second at p99 50 ms, with host machines 41% busy; 16,000 at
p99 284 ms, with them 70% busy on average and 82% at most, stores at 58%. In the second run the p99 of later intervals
was mostly under 100 ms; the first seconds, when every host fetches key pages, set the tail. At 512 hosts on 32
machines, 5,000 a second used 53%. The limit is host CPU, about 30 ms for each start with the sandbox and the tunnel.
30,000 a second would need some 2,000 cores of these hosts, which is an extrapolation.

## 12. The first comparison with the baseline

Twelve alternating runs at 128 hosts, `ac18012` against the baseline: the start p99 fell from 108 to 39 ms in `burst` and from
196 to 82 ms in `cold`, and the overhead p99 only 1.5 and 2.3 times. The first run of the new commit missed its start time and was made
last instead, which gave the machines' first burst to the baseline. The baseline's other two `burst` runs had a p99 of
54 and 108 ms.

Overhead is the goal that is furthest off: 16 serial faults, each at least a round trip. Not tried: delivering the most
popular key pages with the working set on more than a learned sample, and fetching a whole snapshot on a host whose fault
rate is high.

## 13. 2,016 hosts again

The first runs at 2,000 hosts had up to 7 late decisions each and 98 to 99.5% at first try. After the changes in
`decision-deadline.md` and `store-fan-out.md`, all nine were repeated at `2c00732`. The whole sequence was scripted and ran once,
in six minutes, so no run was discarded or repeated.

| Run | Start p99, ms | 503s at first try | Late decisions | Long-tail p99, ms |
| --- | --- | --- | --- | --- |
| `onsale`, seeds 81 to 83 | 86, 66, 64 | 79, 49, 2 of 47,000 | 0, 0, 0 | 192, 201, 268 |
| `burst`, seeds 84 to 86 | 109, 83, 76 | 10, 1, 0 of 20,200 | 1, 0, 0 | |
| `cold`, seeds 87 to 89 | 73, 71, 66 | 0, 1, 2 of 20,000 | 0, 0, 0 | |

- The 503s fell about tenfold in `onsale` and a hundredfold otherwise. That supports the announcements as their cause, though
  the timer and the priorities changed too.
- The start p99 is worse than before (57 ms in `onsale`, and 43 ms in the one clean `burst`). The fleet was smaller: 72 host
  machines instead of 100, with 28 hosts behind each link instead of 20, and `burst` had its 25% of spare slots instead of
  150%. I did not separate these from the changes to the code.
- Each profile got faster with every run, so the one warm-up burst did not remove the machines' own warm-up.
- I expected `cold` to be the slowest, with every cache dropped. It was no slower than the `burst` before it.
- I expected the faster second read to bring the long tail under 150 ms. It went from 238 to 201 ms. Two things were against
  it: the tail was preseeded only into the first 7 of 32 cells, and about half of those preseeding calls timed out during
  the bulk deploy.
- The deploy under load took 8 to 8.6 s, and starts were slowest around its acknowledgement: the p99 of those intervals was
  up to about 200 ms. Preseeding covers the hosts that run the old version, but most new starts go to other hosts.
- The 200 invocations before the sale had a p99 of 210 to 740 ms, and one sale's first second had 500 ms in a typical interval.
  That was not profiled.
- 320 deploys at once, which had collapsed the stores, ran at 19 a second with the stores 36% busy. The limit was the hosts' CPU.
- The power loss came later than before, so the lost machine held over 1% of the runs and the overhead p99 is theirs.

## 14. The comparison with the baseline, repeated

`2e3fcbb` against the baseline at 128 hosts, seeds 71 to 73, alternating, the new commit first. This time the hosts dropped their
caches before `cold`, and the least round trip was 4 ms.

| Start p99, ms | New | Baseline |
| --- | --- | --- |
| `burst` | 196, 49, 42 | 83, 134, 90 |
| `cold` | 81, 104, 96 | 128, 113, 168 |

The gain at the p99 is 1.8 and 1.3 times, less than section 12's 2.8 and 2.4. There the machines' first burst went to the baseline,
and here to the new commit, so part of that gain was the order. The median start is half the baseline's in both. The first burst's
196 ms is what a sale on machines that have never run one would see.
