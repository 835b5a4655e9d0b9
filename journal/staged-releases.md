# Staged versions, a canary and aliases

**Status:** built. [docs/releases.md](../docs/releases.md) has the contract.

## Problem

A broken deploy took all traffic at once, and `shop:live` was an error. A shard knew one version of a function, and hosts took every lower generation for dead.

## Who picks the version

| Option | Verdict |
| --- | --- |
| The gateway, from a cache | A stale cache starts old code, and two tries of one ID could differ. |
| The leader, with the routing's sequence in `Accept` | A stale one has to be admitted again, which is a loop on the hot path during every change. |
| **The ledger, when it applies the command** | As before. The leader computes the same function to ask for a credit, and a host already copes with a credit for another version. |

The hash covers the canary's manifest and the ID. Raising the share keeps an ID in the canary, and the next canary gets other IDs.

The routing carries every retained version, so that `NAME:VERSION` needs no change of state. That is up to 7 more descriptors of a few hundred bytes for each function and shard, and one for each alias beyond them.
The agreement would have moved caps out of `Version`. The catalog instead copies the current cap into the other versions when it propagates them, which changes no format and no reader.

## Staged versions are last in the list of versions

A list of their own would have had to be added to collection, backups, the audit and the restore of URLs, and the one that was forgotten would lose data. In the same list, only rollback and retention look at the flag.

## Generations

A host kills the idle sandboxes of a generation that the catalog calls outdated, and never asks again. So a replaced version that gets an alias or a canary gets a new generation, and a promoted canary keeps its old one as the
first valid generation. A property test checks that no version that gets traffic is outdated.

## What `rollback` means during a canary

Undoing the last deploy would leave the canary running and replace the good version. It ends the canary.

## Anonymous callers

Every response has `Burst-Version`. With `/fn/NAME:VERSION/` open to all, anybody could go on calling the version before a security fix. They get aliases only, and only if that version's own URL is public too.

## Figures

`TestLoadDuringARelease`, twice, on an otherwise idle 32-core AMD EPYC virtual machine: 640 restores a second of a Python function with four million strings, on 12 hosts with links of 1 Gbit/s.
Each run reads 20 random strings and holds its slot for 2 s. The `burst` profile's goals are a p99 of 50 ms for the start and 100 ms for the overhead. The profile itself was not run: it needs 40 cores, and its checker knows no staged version.

| Step of 2,560 invocations, all accepted | On the new version, after the acknowledgement | Start p99, ms | Overhead p99, ms |
| --- | --- | --- | --- |
| Stable, from idle, just after the deploys | 0 of 2,294; 0 of 2,292 | 69; 39 | 178; 201 |
| 5% canary | 76 of 1,642; 95 of 1,968 | 7.8; 4.9 | 28; 18 |
| Promoted | All 2,293; all 2,293 | 3.9; 4.0 | 11; 10 |
| Rolled back | 0 of 2,296; 0 of 2,295 | 6.8; 5.7 | 29; 18 |

The three changes are within the goals. The first step, which has no lead-in and no change, is not.

`burst bench burst --release` has since put the three changes into the profile itself, with its lead-in, its three functions and its host crash, and checks each step's share. Three runs with `--hosts 12 --starts 4000`, a fifth of the full rate, on the same machine:

| Run | Start p99, ms | Overhead p99, ms | On the staged version: canary; promoted; rolled back |
| --- | --- | --- | --- |
| 1 | 19.4 | 33.7 | 16 of 336; 397 of 397; 0 of 387 |
| 2 | 16.5 | 30.9 | 16 of 297; 398 of 398; 0 of 391 |
| 3 | 8.0 | 22.5 | 16 of 348; 387 of 387; 0 of 434 |

Every goal of the profile was met, and each change was acknowledged within 22 ms. The version was staged 10 s before the burst, with the default delivery. The full 20,000 starts were not run.

## Not done

- An alias has one version. Only the plain name has weights.
- The canary follows the invocation's ID, not the buyer.
- Counts by version last a minute in `burst versions`, and otherwise belong to Prometheus. Counting them in the ledger would add a write to every result.
