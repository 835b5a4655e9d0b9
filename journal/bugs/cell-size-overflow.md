# A cell size of 2^32 hung the catalog

**Found by** a reviewer (a model) who read the code, and then shown by two independent testers (models).

**Symptom.** With `--cell-size 4294967296`, the next host's registration hung the catalog on every store, also after a restart without the flag.

**Cause.** The value was logged as 32 bits, which made it zero, and the search for a cell with fewer than zero hosts never ended.

**Fix.** The leader caps the value, and the search takes zero as one, which also frees a log that holds such a command. No replica can have applied it before.

**Test.** `TestLoggedCellSizeOfZeroFindsACell`. The testers' case was rerun and passes. The fix costs nothing.

The same review suspected a nil entry in `isDirectorySettled` while the log writer truncates an uncached suffix. That was not reproduced, and has no
test. Such an entry now counts as an unsettled change.
