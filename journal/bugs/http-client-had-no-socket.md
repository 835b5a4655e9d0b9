# The sock of an http.client connection was None in a copy

Found by an independent tester (a model). It was seen once. Options that initialization had set on that socket were lost too.

**Cause.** The deploy closed the idle connection, and only a request opened the next.

**Fix.** An access to `sock` by the function makes the connection a barrier during initialization, and opens it in a copy.

**Test.** `TestConnectionWithoutAKnownEquivalentIsABarrier` and `TestConnectionIsOpenBeforeTheHandlerUsesIt`.
