# What freezing, process IDs and residency cost, against the previous release

Timings on a shared machine varied by more than these changes could cost. So the release, `5f5ce0b`, and the new commit ran
alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine with Linux 6.18. Cells are the median and the
worst. [performance.md](../docs/performance.md) has the commands. Each table had its own machine, so compare only within a row.

## Restore and reuse (`57b10dc`)

The cluster rows are sequential echo invocations on one HTTP connection to a local cluster of 4 hosts, 500 without a pause or 150
with one of 30 ms. A sandbox is frozen after 10 ms. The release does not freeze, so its rows show what the pause alone costs.

| p50, ms | Release | New |
| --- | --- | --- |
| Restore to first response: Python | 2.75 (2.83) | 3.67 (4.41) |
| Go | 3.32 (3.34) | 4.46 (4.50) |
| Node.js | 5.80 (5.92) | 4.63 (4.84) |
| Plain cold start, mean of two: Python; Go; Node.js | 1,210; 40; 608 | 1,331; 43; 809 |
| Cluster, Python: reuse at once | 4.99 (5.66) | 4.59 (5.73) |
| The same after the pause | 5.49 (6.44) | 5.96 (6.16) |
| Cluster, Node.js: reuse at once | 4.71 (6.37) | 5.38 (5.46) |
| The same after the pause | 5.89 (7.09) | 6.35 (6.44) |
| Cluster, Python with `--no-reuse`, after the pause | 6.85 (7.94) | 8.29 (8.47) |

- Python and Go restores are about 1 ms slower. In `BenchmarkNewProcessID` the new ID explains 0.2 ms of that: 3.11 (3.14) against
  2.90 (2.92) ms. These runs do not attribute the rest, or the slower cold starts.
- In `BenchmarkSupervision`, a pause with freezing adds 0.5 to 0.6 ms to a reuse, and about 2 ms of CPU. Through the cluster, that
  is less than the spread between runs.

## Delivery (`b9aaeb2`)

| | Release | New |
| --- | --- | --- |
| Cold scan of 620,000 shuffled dictionaries, s | 19.4 (20.3) | 2.84 (2.96) |
| The next invocation, s | 1.01 (1.08) | 0.80 (0.98) |
| Cold CRC-32 of a 300 MiB array, half of each page random, s | 1.42 (1.48) | 1.48 (1.54) |
| Broadcast of 24 MB to 8 hosts, seeds 1 to 3, ms | 476; 335; 320 | 490; 319; 316 |
| Its origin reads, of the stored size | 0.15x | 0.98x |

The gain is in scans of objects. On an idle machine the release already read a sequential array near link speed, and the broadcast
has not improved. The array's snapshot grew from 374 to 396 MB, for a reason that was not traced; its initialization calls
`os.urandom` 76,800 times.

## Commands (`8daa15a`) and overload (`1c0d40d`, seeds 5 to 7)

| | Release | New |
| --- | --- | --- |
| `cluster up`, s | 0.73 (0.77) | 0.83 (0.84) |
| Deploy: small Python, s | 1.33 (2.42) | 1.51 (1.69) |
| Small Node.js, s | 2.08 (3.83) | 2.22 (2.27) |
| 300 MB of state, s | 2.69 (5.83) | 2.67 (2.70) |
| Redeploy, s | 2.53 (4.08) | 2.61 (2.82) |
| 1 GiB package, s | 11.4 (22.3) | 11.0 (11.6) |
| Reuse, Python, p50 ms | 4.78 (5.51) | 4.89 (4.93) |
| 6 MB event and result, p50 ms | 270 (334) | 326 (340) |
| Overload: goodput, % | 93.1 (92.7) | 93.0 (93.0) |
| Second function at first try, % | 97.3 (96.5) | 97.0 (96.8) |
| CPU time of the whole run, s | 247 (276) | 277 (293) |

Other tenants took CPU during the release's first run of the commands, which gave its worst deploys. Against its other two runs,
the small Python deploy is 0.2 s slower and the 6 MB echo about 25% slower.

## The demo, and restores again (`8dadf95`)

`burst demo` kept every promise in three runs. Its p99 start was 52.6, 37.4 and 50.9 ms against a goal of 50, and its p99 overhead 99, 49
and 62 ms. Of its invocations, 91.5%, 98.0% and 92.7% had no major fault, against a goal of 99%.

Restores confirmed the first table, release against new: Python 2.95 (2.96) and 3.50 (3.66) ms, Go 3.51 (3.71) and 4.47 (4.47), and
Node.js 6.15 (6.22) and 4.36 (4.37).
