# Why `store:drop-results-and-wipe` takes longer each time

**Problem.** Eleven injections on a starved machine had taken from 20 to 130 s each, and that run was stopped before its check.

**Run.** 56da41de with `--seed 897607161 --faults 12 --rate 150 --clients 16 --hosts 2 --state-mb 2 --deploy-interval 60s --ignore-timing`, on three cores of a busy virtual machine, which other tests shared from the fourth fault on.
It made 202,402 invocations in 1,233 s. **No result was lost or wrong**: every rule that was checked held, except that 558 decisions took over 50 ms. The longest outage was 8.7 s.

| Fault | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Earlier invocations, thousands | 0 | 10 | 21 | 33 | 45 | 60 | 73 | 89 | 109 | 131 | 149 | 174 |
| From the restart to the last installed snapshot, s | 2 | 5 | 7 | 7 | 8 | 10 | 19 | 29 | 16 | 33 | 24 | 46 |
| From then to the next fault's restart, s | 54 | 43 | 55 | 62 | 69 | 63 | 85 | 82 | 126 | 100 | 143 | |

**The stores' part grows with the results by design**, by about 0.2 s for each thousand here. The empty store copies every shard. The damaged one fetches a whole state to prove that it has no record that the leader lacks,
and then copies the shard. An empty store that has copied the damaged one does both too. Fetching only the buckets whose sums differ would gain nothing under this fault, which touches every bucket.

**The rest is mostly the verifier's own work**, though it includes the wait for the status, which was not timed apart. Each injection makes 3,200 invocations, drops the results of all such invocations so far,
and read them back one at a time: 38,400 after the twelfth. It now reads eight at once. That gained less than expected on three saturated cores: seven faults took 437 s at 2db37661 against 486 s,
in one run each and under different background load. That run, with 75,500 invocations, also broke no rule but that of 50 ms.

## A default run

`burst verify --seed 897607161` at 73d9dd83, on five cores of a busy Intel Xeon virtual machine, which other tests shared for much of the time: 87 faults (three skipped), 727,689 invocations and 104 deploys in 2,548 s.
**It failed**, because 3,249 decisions among 2.4 million requests took over 50 ms. The default load needs six cores. Every other rule held, recovery within two minutes and the other timed ones included, and origin reads were 1.00x.

Its `store:drop-results-and-wipe` came after 330,000 invocations, and had an outage of 18 s. [A transfer of leadership](bugs/leader-moved-during-a-comparison.md) had stopped the shard that I traced for 14 s of that fault, which is fixed.
That shard's state was fetched about nine times, at a pace that falls to 24 MB/s on a busy store. Thirty injections under the default load would therefore probably pass the verifier's two minutes by the state's size alone.
Installing the state that a comparison has fetched would save two of the nine. That has not been tried.

## Later runs

These had eight cores of the same kind of machine to themselves. Its disk and its other 24 cores were busy with compilers and tests. **Every run failed, and only the rule of 50 ms**: no result was lost or wrong,
and the cluster recovered from each fault in time. The runs of ten faults had only `store:drop-results-and-wipe`, which makes 40 injections. Those with a low load ran side by side, with `--rate 100 --clients 16 --hosts 2 --deploy-interval 30s`.

| Run | Commit | Seed | Duration, s | Invocations | Requests, millions | Late decisions | Longest outage, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Default, 87 faults (three skipped) | c4eb3bfd | 897607161 | 1,868 | 856,469 | 2.7 | 524 | 6.6 |
| Ten faults | 21c12712 | 19307075 | 883 | 414,967 | 1.4 | 1,254 | 27 |
| Ten faults, low load | 21c12712 | 11302204 | 360 | 61,246 | 0.3 | 39 | 4.8 |
| Ten faults, low load | 21c12712 | 553074622 | 339 | 61,855 | 0.3 | 101 | 6.1 |
| Ten faults, the verifier at nice -15 | 21c12712 | 19307075 | 774 | 355,283 | 1.2 | 23 | 24 |
| Default, 87 faults (three skipped) | 93c5c083 | 670012727 | 1,547 | 762,737 | 2.4 | 660 | 13 |

The summary counts the IDs that had a late decision. A probe synced 4 KiB ten times a second beside the runs, and read `/proc/pressure`, which covers all 32 cores.

| Run | The eight cores were busy, % | Seconds with a sync over 50 ms | Longest sync, ms | Pressure (`some`) of CPU; of I/O, % |
| --- | --- | --- | --- | --- |
| Default, c4eb3bfd | 87 | 100 | 697 | 71; 9 |
| Ten faults | 89 | 25 | 182 | 72; 7 |
| Both with a low load | 73 | 14 | 111 | 66; 8 |
| At nice -15 | 87 | 37 | 168 | 71; 9 |
| Default, 93c5c083 | 87 | 56 | 395 | 66; 7 |

The first run's cluster grew to 12 GB. During its `all:power-loss`, which copies the nodes' data, the machine's disk had under 1 GB left twice, for some seconds.

**Thirty injections in one run were not tried.** Under the default load, the tenth took 112 and 156 s, against 56 and 33 for the first, so thirty would have taken well over an hour.

## Why decisions are late

I suspected the shared disk. The history of the second run shows otherwise. My counts of responses in the runs of ten faults leave out the fault's own events of 15 kB, which the table includes.
1,575 of its 1,576 late responses were 503s, and only two had spent over 50 ms in a gateway. The median one spent 31 ms there and 27 ms elsewhere.
95% came in bursts through both gateways at once. In the seconds of the 15 largest bursts, the eight cores were 91 to 98% busy, and the probe's sync took under 18 ms in all but one.

A 503 is [timed at the client](decision-deadline.md), and the verifier runs at nice 0 beside stores at -15, which are then comparing and copying their state. To test that, I repeated the run with the same seed and binary, in a session with
`echo -15 > /proc/self/autogroup`. The nodes kept their priorities. It had as many 503s, 68,036 against 66,489, and **27 late responses instead of 1,576**, on 23 IDs instead of 1,254. So under this fault, nearly all of them are the verifier's wait for a CPU. That is one run of each.

Of the 27, 21 came in one stall of about 80 ms of both gateways, and five in the next seven seconds. The probe's syncs took 63 to 97 ms then, and the machine wrote up to 1.3 GB a second. Why the gateways stalled is not known.
The default run at c4eb3bfd kept no history, so its 524 were not traced.

**That explains only a part of a default run.** The one at 93c5c083 had 693 late responses, apart from those of the paused gateway, and six had spent over 50 ms in a gateway. 277 were scattered 503s like those above.
But 413 came in one second of `store:fill-disk`, and 384 of them were that fault's events of 15 kB. They include 214 acceptances, with a median of 23 ms in the gateway and 60 ms with the wait to be read.
The cores were 90% busy, and syncs took 1 ms. That resembles the known lateness at the start of an overload, and I did not trace it further. No default run was made with the verifier at nice -15, and it might fail too.

| Option | Verdict |
| --- | --- |
| Time a 503 in the gateway | It would hide what a client sees, and was rejected before. |
| The verifier raises its priority | The likely fix for the 503s, and not built. With autogroups it needs a session of its own, or it would raise the user's shell too. Without them, the hosts that it starts would inherit the value. |
| Give it cores or a machine of its own | The manual advises this. These runs did not try it. |
