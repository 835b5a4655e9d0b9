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
Installing the state that a comparison has fetched would save two of the nine. Neither that, thirty injections, a second default run, nor one on an idle machine has been tried.
