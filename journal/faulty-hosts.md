# Hosts that cannot run invocations, and two processes with one name

## A broken host

A host whose data directory had been deleted failed every start within a millisecond. It therefore always had free
slots, and while the other host was full it took all six attempts of an invocation: 36 of 100 results were
`Platform.AttemptsExhausted`, and the state was healthy.

The difficulty is to tell a broken host from a version that no host can restore. If every failed start took the host out,
one such version would stop the cluster. If no failed start cost an attempt, its invocations would never end.

| Option | Verdict |
| --- | --- |
| Check the mount, the launcher and the cgroups | A list of causes is never complete. |
| Run the trial build of `burst doctor` | It covers every local cause, but `doctor` takes 3.5 s and 6 s of CPU, and fails on a full disk, with which a host can still run functions. |
| A circuit breaker with trial invocations | A bad version opens it on every host, and an idle host never closes it. |
| Compare hosts in the scheduler | It has no evidence in a cell of one host, or when all are broken. |
| **Restore the failed version, the last one that started, and another function's** | Chosen. Every version was restored at its deploy, so real versions are the test cases, and a test takes milliseconds. |

The failed run waits for the verdict while it holds its slot. A failure on a faulty host costs no attempt.

A host can pass the test and still fail runs, for example by crashing. Avoidance was soft, so that it caused no refusal.
Making it strict from the first failure would leave the reruns of an ordinary crash waiting beside the restarted, empty
host. It is therefore strict from a host's second failure, and by address, because a crash changes the epoch. A new shard
leader starts that count again.

### The only function has lost its chunks

With the origin deleted on every store and empty caches, no host has a version that it can restore, so all withdraw, and accepted invocations wait. That is left so, because nothing
shows that the hosts work. The status names the missing chunks and the remedy. On real processes, a withdrawn host still built: a deploy of another function, and in a second run a
deletion and a new deploy of the same one, each took 4 s. The new version answered 1 s later, and the waiting invocations saved `Platform.AttemptsExhausted` with "chunk not found" 6 s after that.

## One name, two processes

A registration ended the previous epoch of its name, on the assumption that this process was dead. Two live processes ended
each other's epochs, and each end started reruns before the other had suspended its sandboxes. In a test, an
invocation of 5 s reached its sixth attempt.

A name is now held until its epoch ends by an exit report or the lease. The same address, or a lock in the data directory,
would prove a restart in most cases, but not for a cloned machine, and were not built. The cost is that a process whose
predecessor reported no exit, as after a power loss, waits up to one lease of 2.6 s.

A catalog leader that hears no renewal suspects itself and postpones expiry for 10 s, which would have applied to every restart of a
whole cluster. A refused registration therefore counts as contact.
