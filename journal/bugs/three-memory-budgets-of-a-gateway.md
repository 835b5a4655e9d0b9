# A gateway has three memory budgets

**Open.** `httplimit` counts requests, `invoker/budget.go` events and loaded results, and `specreader.go` the settings of deploys. Each has its own dynamic threshold, and the first two evict slow uploads by different rules.

No merge was built. By reading, it has to solve these first:

- Hosts use the invoker's budget for calls between functions, and have no `httplimit` lease for those.
- `httplimit` has 128 MiB on a small node, of which one account gets half. Settings of 16 MiB count four times, so a valid deploy would never fit.
- An event that does not fit is shed to its hash, so that a known ID still gets its result. `httplimit` refuses from the headers.
