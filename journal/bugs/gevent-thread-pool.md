# A copy lost the tasks of gevent's thread pool

**Found by** an independent tester (a model) of the clients: after one name lookup during initialization, 8 of 12 copies hung in their first lookup and saved `Sandbox.Timeout`.

**Cause.** libev takes a copy's new process ID for a fork. The pool then takes its threads for dead and discards its queue, at some later turn of the loop, with the handler's task in it.

**Fix.** Each copy first gives every pool its process ID, because the threads have survived. `gevent.reinit()` was not used: it clears the frames of those
running threads, and reaches only the hub's own pool. A deploy that has imported the pool's module searches the heap once more.

**Test.** `TestGeventThreadPoolsKeepTheirTasksInACopy` fails without the fix. Its first version did not, because one sleep of a millisecond ended before the loop looked at the process ID. The tester's case was rerun.
