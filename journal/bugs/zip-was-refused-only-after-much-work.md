# Zip files took a gigabyte or half a minute of a host before their refusal

Found by an independent tester (a model) of the guards. Five million entries with one name took 1.3 GB, and 30,000 entries below 500 directories 30 s of CPU.

**Cause.** The whole central directory was loaded before any limit applied, and a repeated name did not count. The search for wrapping directories copied the tree at each level.

**Fix.** The reader's hook for each record counts it, and bounds extra fields and comments at 64 MiB. The declared count would not do, because readers compare only its low 16 bits.
The wrapping directories are found in one pass, and the tree is copied once. The tester's files now take 149 MB and 1.9 s.

**The same mistake elsewhere**, found by reading: every script with CRLF stayed in memory in its repaired form, up to 8 GiB from a zip file of a few megabytes. It is now converted again when it is read.

**Tests.** `TestZipDirectoryPastItsLimitsIsNotLoaded`, `TestDeeplyWrappedZipIsNotCopiedForEachLevel` and `TestRepairedScriptsAreNotKeptInMemory` bound the bytes allocated or kept.
