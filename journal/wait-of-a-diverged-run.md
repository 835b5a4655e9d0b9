# The wait of a diverged run

A rerun's new call waits until the run has repeated every recorded output. No host can tell whether another thread will still make those.

| Option | What happened |
| --- | --- |
| Only the function's timeout ends the wait | Safe, and slow. In four of five runs of `burst verify`, a retried order with a timestamp in its payload and a timeout of five minutes had no result after four. |
| Reject a run's only open call after 15 s | **Wrong.** A tester (a model) showed the handler's `catch` block releasing a paid seat over the network, for an error that the platform had invented. Two new calls at once still waited for the timeout, and a thread that slept for 20 s in every run diverged. |
| **End the run when the next recorded output is overdue** | Chosen. |

Each output records the age of its run. A replay gets answers at once, so it needs no longer than that, apart from its cold sandbox and slower servers. A run with a waiting call or write times out when its own clock
reaches twice that age plus 10 s. The clock leaves out waits for pages and a CPU, so a saturated host causes no divergence. The 10 s are a judgment: five times the slowest first invocation that the checkout's functions showed.

The handler sees no error, but its own timer on the waiting call can expire, and its `catch` block released the paid seat again. So its writes wait too, once it has closed that call or the call has waited for 0.5 s.
Holding them at once would deadlock a deterministic handler whose other branch needs a query before its recorded call. If the waiting call is for a function without unrepeated calls, it is likely to be such a branch, and
the writes pass for the recorded run's time and another second. A shorter timer that leaves its call open is not seen.

On 315b97f, the workload of `burst verify` confirmed 4 of 20 orders without a seat and charged one twice, without any fault.
