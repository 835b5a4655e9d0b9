# Six attempts on one failing host beside an idle cell

An independent tester (a model) of delivery gave two hosts different cells, and made one kill its sandboxes. All 6 invocations saved `Platform.AttemptsExhausted`.

A host is excluded after two failures, but a cell that has no other host ignores that. The store chose the cell by warmth, without regard to exclusions. It now leaves out the cells
that have only excluded hosts, unless no other cell can run the version.

`TestExcludedHostIsNotUsedWhileAnotherCellHasOne` shows it. The tester's case was rerun, and no invocation fails. A rerun may now wait for a full cell, as it did for a full host.
