# Two tests of replaced connections depended on their clients' timers

**Found by** a developer (a model), once each, with several test processes on two cores. The second also failed `.ci/run` on a busy machine. The product was right in both. The first cause is inferred from the message and the library's default.

| Test | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `TestConnectionWithoutAKnownEquivalentIsABarrier/setting_in_a_pool` | Mode `full` without a barrier, after 25 s | `pg.Pool` closes a connection after 10 s without use, so none was left at the snapshot. | That pool and Sequelize's keep their connections. |
| `TestUnreferencedConnectionKeepsNoCopyRunning/node-redis` | "Connection timeout" during initialization | The client allows 5 s for a connection that the import leaves pending, and the bootstrap then computes for about 85 ms. With eight such tests on a busy core, that took 1.2 to 3.8 s. | It and three other cases with that client allow two minutes. |

No assertion changed.
