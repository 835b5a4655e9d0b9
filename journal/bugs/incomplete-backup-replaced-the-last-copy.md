# A backup without a lost result replaced the backup that had it, and reported success

Found by an independent tester (a model). It came with the change that lets a backup omit a payload which every replica has lost.

**Cause.** The omission was logged by the store alone. A scheduled `burst backup FILE` then replaced the only remaining copy.

**Fix.** The count of omitted payloads is a frame of the backup. The Go client returns `api.IncompleteBackupError`, and the command
keeps `FILE`, writes `FILE.incomplete` and fails. A command line of an earlier release refuses the frame, and so keeps its file too.

**Wrong guess.** An HTTP trailer: the gateway's HTTP/2 server sends none, and the file would not say what it lacks.

**Test.** `TestIncompleteBackupKeepsTheEarlierFileAndCanBeRestored`.
