# Three requests with code took 6 GB of a gateway

Found by an independent tester (a model) of the guards. `UpdateFunctionCode` with 66 MB of `[{},{},...]` in an unsupported member took 2.1 GB and 14 to 20 s before its 400.

**Cause.** The limit of 70 MB, which is meant for the zip file, applied to the whole body. An unsupported member was decoded into `any` to see whether it is empty, after the semaphore
that bounded the decoding had been released. A valid request also held its body several times.

**Fix.** The gateway finds the member `ZipFile` in the spooled body, and decodes it from disk to disk. What remains has the limit of every other request, 256 KiB, and is counted in the gateway's
memory for requests. The semaphore is gone. Counting separators, as the native API does, would have left 0.6 GB for three valid requests.

**Test.** `TestRequestWithCodeAllocatesLessThanItsSize` caps all allocations of a request at a quarter of its body. `TestZipFileIsSplitAsAJSONDecoderReadsIt` covers layouts and escapes.
