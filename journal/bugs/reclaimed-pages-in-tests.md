# Tests that count page faults failed by chance

**Found by** CI. Under the race detector, `TestEvictedPagesAreCountedAndFilledAgain` failed 12 of 70 runs and `TestFilledVolumeCausesNoFault` 6 of 30.

**Cause.** The machine runs `kdamond`, which reclaims idle pages with any amount of memory free. The tests assumed that a stored page stays.

| Option | Verdict |
| --- | --- |
| Excuse as many faults as `workingset_refault_file` has grown | Tried. The counter is the whole machine's, so on a busy one it excuses anything. |
| Lock the file before the fill | That reads every page, and leaves the fill nothing to do. |
| **Lock the pages that `cachestat` reports as cached or reclaimed** | A page that was never stored is neither, so it still faults and fails the test. |

`pagecachetest` does that, and a test excuses one fault for each page that it found reclaimed. `TestScanFillsTheVersionAndLaterCopiesDoNotFault` had the same assumption.

**Cost.** None for the product. Linux before 6.5 lacks `cachestat`, and the tests then excuse nothing.
