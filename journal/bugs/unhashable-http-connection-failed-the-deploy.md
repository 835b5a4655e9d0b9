# A subclass of `HTTPConnection` with `__eq__` failed the deploy

**Found by** an independent tester (a model), in an unreleased fix.

**Cause.** The bootstrap kept connections in a `WeakSet`, and a class that defines `__eq__` without `__hash__` is unhashable.

**Fix.** The sets hold connections by identity. Those for redis-py had the same mistake.

**Test.** `TestUnhashableHTTPConnectionKeepsAFullSnapshot` fails without the fix.
