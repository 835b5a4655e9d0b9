# Growing snapshot memory needed twice its size

Found by an independent tester (a model) of functions. Appending to a written array of 150 MiB saved `out of memory` under a limit
of 256 MB. Before `mremap`, the host copied the whole area to anonymous memory, untouched pages too, and released the original only
then.

**Fix.** It copies 2 MiB at a time, frees each part if the area may move, and skips untouched anonymous pages.
`TestGrowingSnapshotMemoryNeedsNoSecondCopy` fails without it for a written and for a sparse area. The tester's case passes.
