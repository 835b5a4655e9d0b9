# SIGKILL was attributed to the wrong side

Found by two independent testers (models), of functions and of clients. A kill of the process ID from initialization ran the handler
six times. In the other direction, an outside kill of a subprocess with `PR_SET_PDEATHSIG` was saved as the function's error.

**Cause.** The host records the targets of a sandbox's own kills. The old process ID is a thread's in a copy, and matched no
process. The `prctl` was recorded as a kill that had been sent.

**Fix.** A target is resolved to its thread group. A parent-death signal counts only once the parent thread is exiting.
`TestKillOfTheStoredProcessIDIsTheFunctionsResult` and `TestParentDeathSignalDoesNotExcuseAKillFromOutside` fail without it, and
both cases pass. **Cost.** Each such call reads the status of the sandbox's threads.
