# Java's `ProcessHandle.current()` had no children in a copy

**Found by** an independent tester (a model) of the clients. After initialization had logged its process ID, `descendants()` was empty and `isAlive()` false in every copy.

**Cause.** The JDK keeps the ID and the start time from their first use. A copy has [a new ID](../process-id.md), and the thread with the old one has another start time.

**Fix.** Each copy writes its ID into that handle, as it does for Ruby's signal handler, and the deploy sets the start time to the JDK's wildcard. A barrier was rejected: frameworks log the ID at their start,
and those that load over 100 MB would fail their deploy.

**Test.** `TestJavaProcessHandleOfInitializationNamesTheCopy`.

**Left.** A method that was compiled during initialization can keep the old ID as a constant. The handle's `info()` stays empty, because it needs the exact start time. A heap without compressed references is not searched.
