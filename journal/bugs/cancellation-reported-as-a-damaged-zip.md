# A cancelled deploy blamed its zip file

**Found by** CI, in one run of `TestWriteStopsWhenCancelled`. On busy cores, 82 of 5,000 runs failed.

**How it showed.** After a cancellation, `bundle.Write` sometimes returned "cannot read the package" or "zip entry is damaged" as an `*InvalidError`, in place of the context's error.

**Cause.** The end of the context closes the zip file from another goroutine. A read that lost this race failed with "file already closed", and every read error of a zip file counts as the package's fault.

**Fix.** `OpenPackage`, `Write`, `AddTo` and `NeedsMachineFiles` return the context's cause for any failure after its end. A check at each read would not have been enough, because two callers
reword the reader's error.

**Elsewhere.** The other uses of `context.AfterFunc` that close or kill something, and those of `exec.CommandContext`, were read. A build on a host has the same race, in its zip file, its image's layers and its sandbox, but
`origin.RunWhileReachable` already replaces the error before the host classifies it. A cancelled dial of `internal/transport` returns "use of closed network connection", which is a failed dial like any other.

**Tests.** `TestCancellationIsNotReportedAsADamagedZipFile` waits until the file is closed, and failed before the fix. Both tests then passed 5,000 runs.
