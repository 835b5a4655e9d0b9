# A failed page fetch in a large /tmp file reached the handler

Found by an independent tester (a model) of delivery. While the bucket refused a file's chunks, a handler got a short read and saved
the hash of a quarter of the file. Through `mmap` it saved a bus error.

**Cause.** The image server took a read with `O_NOATIME` for one of the host's own prefetches, and did not report its failure. Large
files of `/tmp` are the lower layer of an overlay, which opens them with that flag.

**Fix.** A prefetch is recognized by its thread ID, which must be a notifier's or an installer's. Every other read is a fault, so
these files get readahead too.

**Test.** `TestUnfetchablePageIsReportedThroughAnOverlay` fails without it for a read, a direct read and a copy-up. In the tester's
case both handlers ran again and returned the right hash. **Cost.** One map lookup for each read.
