# A Go program's global array killed its builders

Found by an independent tester (a model) of the guards. One deploy with an untouched array of 1.5 GB killed two hosts of 2 GiB in
turn. The search for the runtime's generator read each writable segment into one buffer, twice.

**Fix.** It reads only pages that the process has written, 1 MiB at a time. `TestSnapshotDoesNotReadUntouchedGlobalArrays` fails
without it. In the tester's case the host grows by 27 MiB.
