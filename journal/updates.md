# Changing settings without the package

## Problem

A redeploy that omitted a flag silently dropped a payment key, the cap, the memory and the timeout, and a rollback brought back
a retired password. The cluster could not say so: the environment existed only inside the snapshot's memory.

## Where the environment is kept

| Option | Why not |
| --- | --- |
| In `Version` | It travels with every placement, and an environment has up to 64 KiB. |
| In a catalog table | The catalog is in memory: 6,000 functions of 5 versions could take 2 GB, and warm-up events have up to 16 MB. |
| Only a hash of each value | Enough for a diff, not for an update, and a short password can be guessed from its hash. |
| **A file in the snapshot, outside the sandbox's root** | Chosen. Replication, backup and collection already cover it, and the snapshot holds those secrets anyway. |

A version from the last release has no such file. An update of it is refused, because it would drop the environment, and its
diff says which part is unknown.

## How an update builds

The gateway reads the root file system from the stores' replicas, 32 chunks ahead, and sends it as an ordinary bundle, so
hosts need no new call. Every update builds, even one of the timeout alone: a version's ID is its manifest's hash, so new
settings on an old manifest would replace the version that a rollback needs. The cost is a cold version.

Change IDs alone would lose data. A deploy that began earlier can commit while the update builds, and the update would then
bring back the old code. So the commit names its base, and fails unless that is current.

Python function, three alternating runs, local cluster on 32 cores at a load average of 30:

| Package | `burst deploy` | `burst update` |
| --- | --- | --- |
| One file | 1.7, 1.5, 1.3 s | 1.1, 1.1, 0.9 s |
| With 300 MB of random data | 4.4, 4.2, 4.5 s | 3.1, 3.4, 2.9 s; 2.5 MB of new chunks |

## Env files

The parser is our own, because dotenv parsers commonly expand `$NAME`, which changes a password silently, and quote the line in
their errors. Of 29 variants of one file (line endings, spacing, quotes, scripts), none was misread, but an empty file was
accepted. That is what a failed export from a secret store leaves, and a deploy would drop every secret, so it is now an error.

## Controls without a build

"Every update builds" failed when it mattered: with the database down, initialization failed, so no cap or URL could be changed.

| Option | Verdict |
| --- | --- |
| Controls in a table of their own, outside the version | A second propagation path to the shards, and the acceptance would have to read two entries. |
| A new manifest that differs only in its spec file | Keeps "one ID, one set of settings", but the version is cold, prewarmed sandboxes die, and five changes push the last good code out of the retained versions. |
| The same manifest under a new generation (adopted) | The deploy's commit and propagation, with no new command. It skips the deploy queue, which failing deploys may fill. |

Three things followed that the first sketch had missed:

- Hosts retire sandboxes whose generation is older than the current one, so the catalog remembers the generation at which
  the snapshot became current.
- An update that builds named its base by manifest, and would have reverted a cap that changed meanwhile. It names the generation.
- The first version let a rollback go to the previous snapshot. An existing test showed what that breaks: `update --url off`
  and then `rollback` had reopened the URL, and would now have replaced the code. The catalog keeps the previous settings.
