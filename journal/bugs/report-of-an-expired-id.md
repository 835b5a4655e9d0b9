# A delayed report that completed the next use of its ID

An independent tester (a model) of the known limits delayed a host's bytes to one store until their results had been saved elsewhere and had expired. The IDs were submitted with
new events, the old reports arrived, and the new invocations saved the old results.

A report was matched by ID, assignment and host epoch. Assignments start at 1 in every use of an ID, and the same host was chosen again.

A report now names its reservation, which the host already used to tell the two runs apart, and the leader compares it with the record's. The log is unchanged.

`TestReportOfAnotherUseOfTheIDIsIgnored` shows it. The tester's case was rerun, and all 24 results belong to their events. It costs 10 bytes in each report.

**The same mistake in the log**, found later by a developer (a model), by reading. The command of a result above 256 KiB waits until a quorum has its file, while small commands pass. If that outlasts a cancellation and the retention,
it matched the next use of the ID by its assignment. From cluster version 8 on, the command also names the record's arrival time, for 11 bytes. `TestDelayedCommandCompletesNoLaterUseOfItsID` shows it with a constructed command; no run has.
