# Refusing work before a disk fills

## Problem

Results had no limit in bytes. Expiry is a commit, so a full disk also stopped the one thing that could free it. An
independent check measured 195 B for an invocation and 2,845 B with a full log tail; one result can be 6 MiB.

## Options

| Option | Verdict |
| --- | --- |
| A quota alone | Kept as `--result-quota`, but no default is right: the disk also holds chunks, logs and other programs' files. |
| Reserve 6 MiB for each accepted invocation | Not built. It is the only exact rule, and needs 240 GB free for 40,000 concurrent invocations. |
| Expire early when space is short | Not built. It would break the retention, and a retry would run again. |
| Each leader checks its own disk | Not built. A follower's disk fills as fast. |
| **Poll every store's free space; refuse new IDs first, and hold large results second** | The second level covers a burst whose results nobody could foresee. |

The cost is that one store without space stops new work in the whole cluster, where a full disk used to count as one failed
store. Stopping that store ends the refusals after 5 s.

## What failed

All runs have one of three stores on a tmpfs of 768 MiB, on a 32-core virtual machine at a load average of 20 to 130.

**Expiry freed nothing.** A store that refuses work takes no writes, so Pebble neither flushed nor compacted the range
deletions, and admission would never have resumed. About 150 MB of results had expired in the last two rows.

| Variant | Tables after expiry |
| --- | --- |
| Nothing | Free space stayed below 503 MB for two minutes |
| `FlushDelayDeleteRange` of 5 s | 190 to 122 MB; the rest stayed |
| **Compact the keys before the oldest bucket, when they are estimated above 1 MiB** | 201 to 32 MB |

The loop keeps no state, so it also finishes what a crash interrupted.

**A fixed reserve was too small.** My first guess was a quarter of a small disk. With 130 results of 6 MB accepted at once,
the disk reached 0 bytes and stayed there. The likely cause is a compaction, which rewrites a small database whole before it deletes
anything. With a reserve that grows by 1.5 times the results, the same load left at least 43 MB free and every result
committed, in 104 s with a retention of 15 s:

```sh
go test -tags diskfill -run LargerThanTheDisk -v ./test/e2e
```

**1.5 times the results was too small as well.** An independent check filled the disk in both of its runs. Samples of the
directory showed why: the tables were twice the results, because deleted log entries were never compacted, and one compaction took them from
315 to 602 MB. The reserve also fell at expiry, before any space was free. It is now the measured size of the tables and
memtables, and an idle group's deleted log entries are compacted too. The same load then left at least 177 MB free, in 90 s.

## One function used up the space of all

Failed events made it cheap: 33 failing requests of 256 KiB to a public URL filled a quota of 8 MiB, and stopped every function.

| Option | Why not, or why |
| --- | --- |
| Leave failed events out of the count | They still fill the disk. |
| Drop failed events when space is short | An asynchronous caller has no other copy. |
| An equal share for each function | A cluster with one busy function would use a fraction of its disk. |
| **A function stops at 16 times the space that is left** | As in a switch's shared buffer: the largest stops first, and one alone leaves 1/17. It needs a counter for each function and bucket, one more write in memory for a result. |
| **An anonymous caller's event is kept only while its function is below 1/8 of that space** | With the rule above alone, a public URL could push a larger, honest function over its share. Such a caller has seen the failure and still has its request. |

Several functions together can still come near the limit, each leaving 1/17 of what the last one left.

## Still open

- A host repeats a held result through the schedulers every few seconds, which wastes its link.
- A disk that another program fills to the last byte needs an operator.

[A store that filled its own disk](bugs/store-fills-its-disk.md) and [one that refused all work](bugs/one-store-short-of-space.md) changed the rules above.
