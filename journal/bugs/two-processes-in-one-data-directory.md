# A failed restore deleted the files of a running store

**Finder.** An independent tester (a model) of the operator's tools read that the chunk log has no lock.

**Symptom.** On separate processes, a restore failed and then waited for its bucket. A store that was started in that time opened the directory,
and the restore then deleted its database and chunks while it ran. A second host on a running host's directory started too, and shared its cache and its builds.
A second store, or a restore beside a running store, was refused, but only with `resource temporarily unavailable`.

**Cause.** The only lock was the database's. A store opens its chunks before it takes that lock, a restore releases it before it deletes its files, and a host has no database.

**Fix.** A store and `burst restore` hold a `flock` on the data directory from before their first read until they exit, and a host holds one on its cache.
A lock in the chunk log would not cover the deletion. A lock file would need free space. One lock for all roles would stop a store and a host that share the default directory.

**Cost.** The refusal takes 5 s, which lets a killed predecessor exit. A restore from a file that is no backup leaves an empty directory.

**Test.** `TestDataDirectoryHasOneUserAtATime`.

**Ruled out.** The tester also suspected that a failed `burst cluster up` deletes data that has no `cluster.json`. It refuses such a directory before it
starts or deletes anything, which `TestClusterUpKeepsDataThatHasNoDescription` now checks.
