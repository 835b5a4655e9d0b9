# Other processes' threads made a host kill every sandbox

Found by an independent tester (a model) who read [the limit on process IDs](threads-of-functions-crashed-hosts.md). Another program held 1,560 of the 2,048 IDs of each host's cgroup.
Of 30 invocations that start no thread, 21 saved `Platform.AttemptsExhausted`. The release ran all 30.

**Cause.** A shortage began at a fixed three quarters of the limit, whoever held the IDs. No kill could end this one, so each restore killed every sandbox.

**Options**, compared by reasoning:

| Option | Outcome |
| --- | --- |
| Count only the sandboxes' IDs | Beside a large neighbor they can take the host's last ID, and it crashes again. |
| Kill only if that ends the shortage | The same, whenever the neighbor alone causes one. |
| Take the reserve from what the other processes leave | Many hosts on one machine are each other's neighbors, and would together keep almost nothing. |

**Fix.** The last option, with a floor of a quarter of the full reserve. The sandboxes' count is read from their pids cgroup, and only once the full reserve is touched.

**Cost and limits.** Beside a neighbor, fewer simultaneous `clone` calls suffice to fail one. A host still kills every sandbox when others leave it under a sixteenth of the limit, or 512 IDs of a large one.
Without a pids cgroup of its own it keeps the full reserve.

**Test.** `TestProcessIDsOfOtherProcessesKillNoSandboxThatFitsBesideThem`.
