# The end-to-end tests on two cores, and their time

All figures are from a 32-core virtual machine that other work shared, so "two cores" were never two idle ones.

## Where the time goes

The package had never finished on two cores, and was assumed to hang or to waste time. It does neither. About 90 tests run one
cluster at a time there. A cluster starts in 1 to 2 s, and one Python deploy takes 3.3 s, half of it the compression of a 60 MB
snapshot. Three idle stores use 0.3 to 0.5 cores. The binary is built once, and the only long fixed wait is the 25 s before the parts of
one benchmark start. The tests that run `burst verify` and `burst bench` take 40 to 50% of the time.

| Option | Verdict |
| --- | --- |
| Share a cluster among tests | Most of them kill nodes or count a cluster's metrics. |
| Deploy a smaller Python | The tests would no longer bundle what users bundle. |
| Start the long tests first | Done. Go released them last, so they ran alone at the end. |
| Name the package first in CI | Done. It began only after the other packages, about 80 s into that step. |
| Four cores for a cluster, not six | Done: eight clusters at once on 32 cores. |

The last three change nothing on two cores, and were not timed one by one.

## Runs

| Commit | Load average | Time | Failures |
| --- | --- | --- | --- |
| 21284de | 10 to 80 | 36 min | `TestOneSmallDiskRefusesNewWorkUntilResultsExpire` |
| 5f43674 | 10 to 255, up to 37% steal | 47 min | `TestOverloadKeepsMemoryBounded`, `TestReservedConcurrencyIsKeptFromOtherFunctions` |
| 0738399 | 50 to 200 | 36 min | None of 91 |

- **The small disk.** The test expected expiry to free half of all accepted results. Slow hosts let 114 be accepted where about 55
  fit, so the last ones committed only after the first had expired, and the baseline was measured with half of the results gone.
  The store freed the same space as in a passing run (559 MB free at the end of both). The test now counts the results that are
  retained when it takes the baseline: 56 of 116 in the second run. Where nothing has expired, the limit is the same as before.
- **Overload.** The second function completed 496 of 600 invocations, and the test requires 540. It passed in the first run. The test
  is unchanged. Admission and the sharing of a small cell changed before the third run, but nothing shows that either was the cause.
- **The reservation.** One of three submits for three reserved slots got 429 just after a run had ended. The test did not log the
  reason, and now does. Fifty runs at 430fb55, two at a time on each pair of cores, did not repeat it.
