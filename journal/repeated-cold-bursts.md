# Repeated cold bursts

## Problem

On one cluster of 97 machines, three runs of `cold` had a p99 start of 0.6, 9 and 18 s. On one machine, a remote fault took 7 ms from the second run on.

## Cause

The origin remembers who has read a chunk. After the caches are emptied, the owner's first request is redirected to itself. Its second reports the loss, which is enough for a
second read. From the third run on, the budget is spent, and the origin demands a search: a request to every other host of the cell, in rounds of 2, 8 and 32. A bulk request searches from the
second run on. So a chunk costs up to three requests to the origin instead of one, and up to 63 to hosts. That is 1.2 million messages for a version of 20,000 chunks (computed, not measured).

The same happens outside a benchmark when a version has left every cache, and for each version that is older than a store's last start.

## Options

| Option | Verdict |
| --- | --- |
| `drop-caches` resets the origin's budget | It would repair only the benchmark. |
| Ask each host once what it has of the version | A cache knows chunks and not versions, so the request would list every hash. |
| Skip a peer that has missed many chunks in a row | A peer that has only its own faults would be skipped, although together such peers have a dead owner's share. |
| **Skip the search once 16 in a row have found nothing, and keep one in 16** | Chosen. One chunk that is found ends it. |

A fetch that skips its search reports its own copy as lost in its first request, so it takes one round trip, as a first read does. The skip never applies while a holder is silent.

**Cost.** The origin can now send a chunk a third time although some host has a copy. That needs a version of which hosts have very little, since otherwise a search succeeds within 16.
With 5% of the chunks held, less than 5% of the version is read needlessly. Once the hosts have all of it again, each owner reads at most 15 more chunks.

## Measurements

`TestOnlyAVersionThatEveryCacheHasLostIsReadWithoutSearches` reads 256 chunks three times on two hosts. The third time took about 45 searches and 45 redirects instead of 256 of each.

Four hosts and five other nodes on four cores of a shared Xeon virtual machine; eight searches of a Python function of 35 MB stored, with the caches emptied before each of four rounds:

| Mean remote fault, ms | Round 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Before | 4.2 | 4.4 | 8.2 | 3.0 |
| After | 2.6 | 2.4 | 1.1 | 1.0 |

That is one run each on a noisy machine, and the second also has [extracted data files](extracted-data-files.md). In five more rounds the slowest search took 1.15, 1.41, 1.19, 1.10 and 1.05 s.
The rounds with many remote faults had another cause: [the fill began late](awaited-versions.md#a-fill-that-began-seconds-late). No run on separate machines has repeated this.

## Slow owners

Not built. A reader leaves an owner that misses a probe, but one estimate of the round trip covers all peers, so an owner that is always late raises the timeout and keeps its share. Leaving it helps only if the backup
may read the origin, which today needs 200 ms of silence. That would need a per-peer estimate and a new kind of report in the origin's budget.
