# TCP buffers escaped the memory limit

Found by an independent tester (a model) of the guards. A function of 32 MB held 298 MiB in 80 loopback connections. The host
creates a sandbox's sockets, so its cgroup is not charged for them. On cgroup v2 a thread cannot join that cgroup to create them.

**Fix.** A namespace's buffers grow to a 128th of `--memory`. Once a sandbox has 8 sockets, the host sums their queues through
`sock_diag`, and ends it as out of memory if they exceed `--memory`. One goroutine measures the sandboxes in turn, 100 ms apart,
because each measurement visits the machine's whole socket table. The first version forgot sockets that were not connected yet,
which `sock_diag` does not list.

**Test.** `TestSocketBuffersCountAgainstTheMemoryLimit` fails without it. The tester's case holds 22 MiB. **Cost.** A sandbox can
exceed the limit until its turn, and a small function's writes block earlier.
