# A write that was blocked at the snapshot returned a short count

Listed as a limit in this journal, and shown by an independent tester (a model) of the fixes. A thread wrote 1 MiB to a pipe during
initialization, and every copy read 64 KiB. An ignored signal during initialization, such as a subprocess's `SIGCHLD`, did the same.

**Cause.** A ptrace stop wakes a blocked write, or a receive with `MSG_WAITALL`, and the kernel then returns what it has transferred.
The supervisor of a copy completed such calls, but the tracer of an initializing process did not.

| Option for the checkpoint | Verdict |
| --- | --- |
| Fail the deploy | Refuses buffered writers, which repeat short writes and worked. Not built. |
| Store the call, and let the copy's supervisor complete it | Needs a new field, and a stop of that thread in every start. The host may not read an `iovec` that is not resident. Not built. |
| Transfer the rest in the restore program | It has no stack, so no signal handler could interrupt the wait. Not built. |
| Leave the thread in code that transfers the rest and adds up the counts | Chosen. The format is unchanged. |

**Fix.** The tracer of initialization uses the supervisor's transfer. The checkpoint maps a continuation for each thread that it has
interrupted. On a connection that the copy finds closed, the call returns the count so far, as it does when a peer closes.

**Tests.** `TestWriteThatIsBlockedAtTheCheckpointIsCompleted` and the three cases of `TestInitializationShortensNoTransfer` fail without it.
`TestTransferOnAClosedConnectionReturnsItsCountInACopy` checks the continuation's error path. **Cost.** One page for each such thread.
Older snapshots need a new deploy.
