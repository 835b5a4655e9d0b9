# Go's `rand.Read` began with the same bytes in every copy

**Found by** an independent tester (a model) of the clients: after 16 bytes at initialization, ten copies made the same 4-byte code.

**Cause.** A `math/rand.Rand` keeps up to 6 unread bytes of its last number, and only its source was renewed.

**Fix.** All four breakpoints are in use, so the deploy searches the written memory for interface values that hold a source. Where one
begins a `Rand` whose source is renewed, each copy overwrites the unread bytes. A constant source keeps them.

**Test.** `TestCopiesRenewSeedsOfUnknownOrigin`. The tester's case was rerun and passes.

**Cost.** One more pass over the heap in the deploy of a program that links `Rand.Read`.
