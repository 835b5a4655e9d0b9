# Zones

## Problem

The target rate needs six or more stores, and sellers run in three zones. Placement knew no zones. With nine stores, one zone held two or three
replicas of a third to a half of the shards, and all three of one chunk in 84. A zone's outage failed 33 to 60% of first tries until it ended, and the
loss of its disks took 270 of 3,953 accepted IDs.

## One rule for groups

Every zone holds a minority of every group. A quorum then spans two zones, and the other zones have one. For three replicas that is one in each of three
zones, and for five at most two. Stores in zones of 2+1+1 or 3+1+1 cannot give the catalog four or five replicas under that rule, so it gets three: a fourth
would make the large zone's loss fatal.

The planner is the old one with a predicate, and gives the old result without zones. The existing steps (add a learner, promote, remove) do the moving,
so online rebalancing needed no code. During a move a zone can hold two of four voters for one commit. Its loss would then stop the group and lose nothing.
The status is not zone tolerant until the moves have ended.

A chunk's replicas are the best stores of three zones in its rendezvous order. The first store stays the same, so the read budget does not move. A store's
zone is part of the key by which repair, audit and uploads compare their lists of stores, which makes a change of zones a change of members to them.

## When zones take effect

| Option | Verdict |
| --- | --- |
| Only when every store has one | One new store without the flag would silently move everything back. |
| "No zone" is a zone | The first store that gets a label would receive a replica of everything. |
| A store without a zone is its own zone, always | Labelling all stores alike would, on the way, put everything on the last two. |
| **The same, once three zones are named** | One zone is only a label. A store without the flag costs tolerance, which the status says, and moves little. |

## A zone that stays down

After two minutes the others replace a silent store. With a whole zone silent, that would put two of three replicas into one zone, copy a third of all data at the worst
time, and copy it back later. The condition "three healthy stores" became "three healthy zones". The price is that a shard needs both remaining
replicas until the zone returns.

## Hosts

A cell's name begins with its zone, so no other component had to learn which hosts may share one. The active scheduler is in the cell's zone, and so a surviving
cell loses at most its standby. The two home copies went from one cell to one in each of two. Four copies were rejected, because they are the floor of every cache's size.

**Spreading.** The warm cell used to win until it was 25% fuller, so a surge on a large fleet stayed in one zone. Each pool of credits now counts its
requests by zone over 2 s, and passes over a zone that is 8 beyond its share. The first version counted spare credits when it asked for them. A cold cell grants none, so the cold zones
looked served, and the warm one got 899 of 1,564 invocations in the simulation. Counting them when they are granted keeps every zone under 40%.

**A silent zone.** A scheduler prefers hosts that answer, but only within a cell. The standby of a silent zone's cell would have placed a third of the arrivals
on it until the leases ended. One suspected host now has the others probed, and a cell in which none answers is marked silent for the stores.

## Results

Nine stores, three each of schedulers and gateways and six hosts, as processes on three cores of a busy machine, at 100 invocations a second. One run each.

| Fault, for each zone in turn | Before | Now |
| --- | --- | --- |
| Power off for 10 s | Unavailable throughout | 2 to 5 requests got 503. The client lost 34 to 48 more by waiting for the dead gateway, for 1.1 to 1.5 s. |
| Partition for 10 s | Unavailable throughout | 82 to 103 got 503 within 2.8 to 3.3 s |
| Disks destroyed | 270 of 3,953 IDs lost | 0 of 5,448 |

In a partition the 503s are about one gateway's share of the load, and they end when the gateway inside the zone fails `/healthz` with its lease. [That now takes 300 ms](#a-gateway-that-is-cut-off).

`burst verify` with 12 zone faults broke no rule other than the decision time, with nine stores (11,238 invocations) and with six. The longest outage of a kill, wipe or rollback was 145 to 364 ms
with six stores, and 1.5 to 1.8 s with nine while compilers shared the cores. An earlier run of the partitions beside a compiler was unavailable for 12 s, with hosts refusing for lack of CPU.
Nothing was measured on separate machines.

## A gateway that is cut off

It cannot forward a request, so its 503s end only when the load balancer stops sending. The danger of an early verdict is an overload that takes every gateway out.

| Evidence | Verdict |
| --- | --- |
| The share of its decisions that are late | An overload looks the same. |
| It hears no majority of the stores | Wrong for stores in zones of 3+1+1, where the two small zones have every quorum. |
| **No store that claims a shard has answered for 250 ms** | Such a gateway can serve nothing, so removing it costs nothing. An overloaded store still sends refusals, which count. |

A route outlives its claim, so the detector reads the claims: the stores beside the gateway answer, and give up their shards when they lose their quorum. An idle gateway pings instead,
ten times a second. The load balancer's own interval comes on top, so the goal of 500 ms needs one that checks every 100 ms and acts on one failure.

Six stores as processes on three cores of a busy machine:

| Zone's fault | Load | 503s end after |
| --- | --- | --- |
| Killed, each in turn | `burst verify`, 30 a second | 126 ms at most |
| Wiped, each in turn | The same | 304 ms at most |
| Cut off, each in turn | The same, whose clients ignore `/healthz` | They last as long as the fault, at that zone's gateway |
| Cut off, one run | `burst bench national`, 16 a second, which follows `/healthz` | 158 ms |
| Paused, one run | The same | 293 ms |

At 16 a second the last two have a resolution of about 200 ms. Their reruns began after 2.7 to 3.0 s, and up to 4.1 s beside three joining hosts, so the goal of 1.5 s is missed: it is below the lease.

## Reruns in 1.5 s need a lease of 1 s

A run may move only once its host has suspended it, so the delay is the lease, its margin of 5%, a commit and a restore, and an election if the catalog's leader was in the zone.
`burst bench national --hosts 6 --starts 300 --duration 8s --state-mb 4 --running 20 --lead-in 2s --crash-at 0.4 --functions inventory`, on four cores of a busy machine:

| Lease | Longest rerun delay, ms |
| --- | --- |
| 2.5 s, as built; one run | 3,116 |
| 1 s; two runs | 1,056 and 1,435 |

So nothing else stands in the way, but the lease stays at 2.5 s and the goal is missed. With 1 s, any host that stalls for 0.85 s would have all its runs repeated, and by [the cost of a renewal](leases-and-epochs.md#measurements)
2,000 hosts would take five cores of the schedulers instead of two. A new leader of the catalog must also wait out its predecessor's leases, so a change needs a cluster version.
The design to try is two timeouts: hosts suspend after 1 s, and the catalog ends an epoch that early only if the stores of its zone are silent too.
