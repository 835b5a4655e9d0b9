# A test of warm file access failed by chance

**Found by** CI, once, on a loaded machine: the second access of `TestWarmAccessSendsNoRequest` sent two requests.

**Cause.** The same as for the [tests that count page faults](reclaimed-pages-in-tests.md): the kernel reclaims idle pages. With 20 s between the accesses, 3 of 60 mounts sent requests. In two, their number
equalled the file's reclaimed pages by `cachestat`. The third read the symbolic link again.

**Fix.** Locking does not cover directories and links. The test now needs a second access without any request on one of five new mounts, which no missing cache can pass.
It would miss a request that the product sends only at random.
