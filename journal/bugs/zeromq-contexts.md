# A ZeroMQ context hung in every copy

Found by an independent tester (a model) of functions. The deploy passed, and each invocation timed out. The likely cause, not
traced, is that libzmq compares `getpid` with a stored value to detect a fork. Keeping the old process ID would make libraries that
rely on the same check share their random state.

**Fix.** A thread whose name begins with `ZMQbg/` fails the deploy, and the message names the after-restore hook.
`TestStateThatDependsOnANameOrProcessIDIsRefused` fails without it. The tester's case, with the real library, is refused.
