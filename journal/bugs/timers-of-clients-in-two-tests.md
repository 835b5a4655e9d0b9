# Two tests of replaced connections depended on their clients' timers

**Found by** a developer (a model), once each, with several test processes on two cores. The product was right in both, and the causes are inferred from the messages and the libraries' defaults.

| Test | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `TestConnectionWithoutAKnownEquivalentIsABarrier/setting_in_a_pool` | Mode `full` without a barrier, after 25 s | `pg.Pool` closes a connection after 10 s without use, so none was left at the snapshot. | That pool and Sequelize's keep their connections. |
| `TestUnreferencedConnectionKeepsNoCopyRunning/node-redis` | "Connection timeout" during initialization | The client allows 5 s for a connection, and the starved process took longer. | It has the two minutes of every wait in these tests. |

No assertion changed.
