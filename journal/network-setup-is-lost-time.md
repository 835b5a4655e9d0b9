# The setup of a sandbox's network is lost time

**Problem.** [One rule](one-rerun-rule.md) replaced the relay's own evidence of late bytes with the gaps in the host's ticks. That left a question: can the host delay a sandbox's
egress while its ticks are on time? A client's timeout would then be saved as the function's error.

| Where egress waits | Counted as |
| --- | --- |
| For the lease | A pause |
| For the commit of the call journal | A call |
| For the resolver, or the server | The function's own time, as in a plain process |
| A goroutine of the relay, for a CPU | A pause from 20 ms, if it delays the ticks too |
| **`socket` and `bind`, for a new namespace, an address or a routing rule** | **Nothing** |

The last kind takes the kernel's machine-wide locks for networks, which a surge and the removal of namespaces contend for. The sandbox's thread sleeps meanwhile, so it waits for
neither a CPU nor a page, and the host's other threads run. That was a wrong answer.

**Fix.** The network measures these steps, and the run's clock counts them as a routine wait: they extend the timeout, and make an error provisional from 100 ms, or 250 ms after a write.
A sandbox has at most 67 of them, so a loop of `socket` calls cannot stop its clock.

| Not chosen | Why |
| --- | --- |
| Counting them as a pause | Its threshold is 20 ms, which a surge passes routinely. |
| Counting them as waits for pages | 250 ms of those indicate an outage of the origin, and delay the rerun. |
| Counting every system call that the host completes | Unbounded. |
| The kernel's receive time of each relayed chunk | A system call for each chunk. It would add only a relay thread that waits 250 ms for a CPU, at a higher priority than the sandboxes, while no thread that runs the ticks waits 20 ms. I did not measure how rare that is. |
