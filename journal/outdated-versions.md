# Ending the sandboxes of replaced and deleted versions

## Problem

An idle sandbox lived for five minutes whatever became of its version. Three redeploys of a function capped at 20 held 62
database connections. Freezing does not close them.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A notice from the catalog, through the schedulers | A host or scheduler that misses it needs a second mechanism, which would be a poll. |
| A host retires a version when it sees a later one | A deletion sends it nothing, and neither does a version that runs elsewhere. |
| Versions on lease renewals | By estimate 4 MB/s at 2,000 hosts, on the one path that must never be late. |
| Hosts with sandboxes poll the catalog | Chosen. |

The poll names each version by function and generation. The interval grows with the fleet, so the catalog gets at most 500 calls
a second, and a fleet of 2,000 hosts ends its sandboxes within 6 s (calculated, not measured).

A version is outdated only once every shard has the later change. Before that a shard may still accept it, and each such
invocation would need a restore. The answer never becomes false, because a rollback gives the version a new generation. So the
catalog does not confirm its leadership, and a delayed answer is harmless.
