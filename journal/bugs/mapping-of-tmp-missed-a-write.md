# A handler's mapping of a large `/tmp` file missed a later write

Found by an independent tester (a model). SQLite read the old row after a commit. Large files were on the lower layer of an overlay until they were opened for writing, and a mapping stays on the layer in which its file was opened.

**Fix.** A restore copies every large file that its owner may write. That slows each start by the file's size; mode `0444` keeps reading on demand. A barrier would have cost the whole initialization. Copying at the `mmap` does not work: the descriptor already names the lower file, and replacing it would release SQLite's locks.

**Test.** `TestMappingOfALargeTemporaryFileShowsALaterWrite`.
