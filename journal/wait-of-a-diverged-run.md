# The wait of a diverged run

With the journal, a rerun's new call waits until the run has repeated every recorded output. At first only the function's timeout ended that wait.
`burst verify` found the cost in four of five runs: a retried order with a timestamp in its payload and a timeout of five minutes had no result after four.

A run's only open call is now rejected after 15 s. The handler sees what its SDK's own timeout would show it, and the call never runs, so no result can contradict the journal.
The price is a divergence in a run whose other thread needs over 15 s to reach a recorded call. The value was not measured. Several new calls at once still wait for the timeout.

On 315b97f, the same workload confirmed 4 of 20 orders without a seat and charged one twice, without any fault.
