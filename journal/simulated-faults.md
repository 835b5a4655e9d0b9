# Which faults the stores' simulation has

A check of whether the faults behind the worst bugs of the stores run with three, four and six stores.

| Fault | Test |
| --- | --- |
| A disk is lost in a power loss, and another store is late | `TestSimulationWithLateStoresAndForeignDisks` |
| A disk of an earlier cluster | The same |
| The first store of a grown cluster returns alone with an old or empty disk | `TestSimulationOfAFirstStoreThatReturnsAloneWithAnOldDisk` |
| Packets are lost in one direction | `TestSimulation`, and the first one above |
| Only incoming or only outgoing connections fail, or those between two stores | `TestSimulationOfConnectionsInOneDirection` |

The last was missing. A lost direction of packets stops every connection, whereas the bug needed a link that works because the other side has dialed it, and the simulation had no probes.
It now has both, and loses a disk during each such fault. All 300 seeds that were run pass. With the probes' outcome ignored, 6 of 6 fail. The earlier simulations have no probes, so that
their seeds keep their schedules.

`burst verify --combine-roles --ignore-timing` with `--stores 4` and `6` passed `store:isolate-incoming`, `store:isolate-outgoing` and `all:rollback-ungrown`, once each. Both clusters shared
four cores of a loaded machine, where 4 and 13 decisions took over 50 ms.
