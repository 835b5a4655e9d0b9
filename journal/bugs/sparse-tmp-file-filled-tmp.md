# A sparse file of /tmp filled it in every copy

Found by an independent tester (a model) of the guards. Initialization extended a file to 1 GiB with `truncate`, and a copy got ENOSPC when it opened the file for writing.

**Cause.** A file of 256 KiB or more is in the lower layer of an overlay, whatever it has allocated. That layer reports no holes, so the copy to the upper one wrote them all.

**Fix.** A file with 256 KiB of holes or more is stored as extents, like a small one. Answering `SEEK_DATA` in the image's file system was considered and not built: the overlay copies 1 MiB from
each start of data, which would still fill `/tmp` for a file with one page in each megabyte.

**Cost.** The data of a read-only sparse file is copied at every start, where it was read on demand. Existing snapshots keep the fault until their next deploy.

**Test.** `TestSparseTemporaryFilesKeepTheirHolesWhenACopyWritesThem`.
