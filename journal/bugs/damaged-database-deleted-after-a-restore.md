# A restored cluster deleted the damaged database of its predecessor

**Found by** an independent tester (a model) of the operator's tools, by reading. A test then reproduced it.

**Symptom.** A store had set its database aside as `raft.corrupt`. The cluster was restored from an older backup, into that data directory or with that store left empty. Once the stores ran,
`raft.corrupt` was deleted, although it held the only copy of the writes that followed the backup.

**Cause.** The rule asked whether intact stores hold every group, and not whether they continue the damaged database's history.

**Fix.** Each start creates an empty file `CLUSTER-ID` in the database directory. Its name stays readable when the database is not. A damaged database is deleted only by the cluster that it names.
One of an earlier release has no such file, and is deleted unless the cluster was restored. `burst status` names a kept one.

| Not chosen | Why |
| --- | --- |
| `burst restore` refuses a directory with `raft.corrupt` | It misses the store that is left empty and joins. |
| A restored cluster never deletes one | Each later damage would need an operator, and twice the space. |

After `burst accept-loss` the cluster is the same, so a damaged database is deleted once two intact stores hold each group. The operator has given up the writes that they lack.

**Tests.** `TestDamagedDatabaseFromBeforeARestoreIsKept` and `TestDamagedDatabaseOfARestoredClusterIsDeleted`.
