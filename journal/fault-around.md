# Fault-around in a copy

**Problem.** At a read fault the kernel maps up to 16 pages of the page cache, and it unmaps them at the exit. For the lookup functions that is the largest item of a start:
about 1.8 of 10.6 ms on 4 cores of a busy Xeon virtual machine, or 0.6 µs for each page, nearly all in cache misses on the pages' descriptors.

| Mapped after one lookup | Data pages | Code pages | Written pages | Faults |
| --- | --- | --- | --- | --- |
| Node.js | 2,018 | 3,199 | 262 | 633 |
| Python | 1,471 | 953 | 274 | 476 |
| Go | 867 | 508 | 216 | 407 |

**Options.** A `userfaultfd` for asynchronous write protection turns fault-around off for a mapping (Linux 6.7). The restore program registers the mappings, and sends the descriptor to the
host, which leaves it unread in its socket. `897571ef` has that for the data, and the next commit removes it.

| One run each, 150 starts a second | CPU of the copies, ms | The same, divided by the launcher's, which shows the machine's speed |
| --- | --- | --- |
| Fault-around | 6.46 | 5.7 |
| Off for the data | 5.47 | 5.2 |
| Off for the code too | 6.60 | 5.2 |
| `MADV_RANDOM`, which the kernel ignores for this | 7.34 | 5.6 |

| Off for the data | With | Without |
| --- | --- | --- |
| Restores a second on 2 cores, five alternating pairs | 205, 167, 181, 189, 172 | 211, 235, 255, 183, 190 |
| The same on 20 AMD EPYC cores, one pair with 5 launchers and one with 10 | 1,372; 1,261 | 1,336; 1,610 |
| The checkout with `--no-reuse`: the copies' CPU over the generator's, two pairs | 14.5, 14.3 | 14.2, 13.8 |
| The searches: the copies' CPU over the launcher's, two pairs | 13.4, 12.9 | 13.8, 13.0 |
| A first scan of 100 MB in Python, median of eight, ms | 70 | 103 |

All but the last row and the last two pairs of the first used a prototype in which a race could close the descriptor early, so they may understate both gain and loss. On 20 cores the neighbours' load
varied more than the difference.

**Decision.** Fault-around stays. Sparse lookups gain 5% or more, real frameworks 3%, and a scan or a first full collection loses 30 ms for each 100 MB. A next step could close the descriptor once
a copy has made a few thousand faults, or decide for each version from the density of its sampled pages.
