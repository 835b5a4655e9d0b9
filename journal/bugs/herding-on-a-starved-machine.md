# The herding test fails on a starved machine

## How it showed

`TestHerdingStaysWithinOriginBound` timed out once with the race detector under heavy load. With the detector it fails every time on one core ("no host or store has answered for 20s"),
and passes on two in 25 to 41 s.

## Cause

The test runs 32 hosts and three stores in one process, which needs about 60 s of CPU with the detector. The hosts open about a thousand TLS connections at once, and the stores are restarted
just before the reads. On one core the handshakes with the stores exceed their 10 s, begin again, and have not ended when the fetches reach their 20 s. A dump at the failure showed most hosts
without a connection to any store. With a third of a core, the handshakes had not ended after five minutes, before any read.

The product's part is that a handshake which times out is wasted and repeated. It takes the work of 32 hosts on one core and the detector's slowdown to get there.

## Attempts

Each ran once or twice on one core of a loaded machine, and all failed, so none was kept.

| Change | Result |
| --- | --- |
| 60 s for a handshake | Failed in the same way. |
| That, and 60 s before a silent peer is disconnected | Connections were kept, but their first replies took over 20 s. |
| At most four handshakes at once for each client | Failed in the same way. |
| One goroutine for all retries of a host, in place of a timer for each fetch | Failed. One run on two cores took 25 s against 41 s, which I took for a gain; two more pairs gave 30 and 34 s against 28 and 29 s. |
| All of them, with two handshakes at once and reviews that cannot overlap | Failed. |

The test is unchanged, and needs two cores of its own with the race detector.

## Starvation and the bound

The failures above are timeouts. Alone on one core the test has since passed once with the detector, in 49 s at 1.00x. Six host processes that ran for 40 ms between pauses of 0.3 to 11 s read 1.11x, and all 60 invocations completed.

Starved stores are the danger. With failed reads repeated, two runs on an overloaded core read 2.10x and 2.46x, with 541 and 607 first reads of 256 chunks: each store had timed out on the others and used its own budget.
A store now starts no budget while two better-ranked ones accept TCP connections, which the kernel does for a starved process too. `TestThirdStoreGrantsAReadOnlyIfAnotherIsDown` failed before the fix.

The comparison under starvation gave no figure: with eight copies on one core, neither build finished in 200 s. The repeated handshakes are not fixed.

**Cost.** While two stores are paused, the chunks that rank them first and second cannot be read from the origin. That is outside the fault model.
