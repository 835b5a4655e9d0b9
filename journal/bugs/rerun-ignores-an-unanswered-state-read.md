# A rerun did not wait for the shard of an unanswered state read

**Found by** an independent tester (a model) of [delayed reruns](caller-of-a-callee-that-cannot-start.md).

**Symptom.** Two of five stores paused for 40 s. Of 40 callers on an asynchronous retry, 3 saved an error.

**Cause.** A later run first reads the state of its call's next repeat. The key of that wait has the function `payment/state`, which the host sent as a function's name, and so to another shard. A wait for a part of a result had the same mistake.

**Fix.** Such a wait lasts until the shard of the real function answers a read, for at most a minute. It adds no requests.

**Test.** `TestUnansweredStateReadDelaysTheRerun`.
