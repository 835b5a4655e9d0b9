# A mapping of a large /tmp file showed old bytes

Found by an independent tester (a model) of functions. A read-only shared mapping from initialization missed the handler's write,
because the write copied the file to the overlay's upper layer and the mapping stayed on the lower one.

**Fix.** A large file with a shared mapping is copied up before it is mapped, unless its mode forbids writes.
`TestFilesOfTmpBehaveAsInAFreshProcess` fails without it, and the tester's case passes. **Cost.** Such a file is copied in every
start and counts against `--memory`; mode `0444` avoids that.
