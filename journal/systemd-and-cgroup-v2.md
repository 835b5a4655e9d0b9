# systemd and cgroup v2

## Problem

The unit had never run under systemd, and the cgroup v2 code had run only against a directory of plain files. The
development machine has no systemd, and its memory controller is on cgroup v1.

## Method

A Debian 12 guest (Linux 6.1.0-50, systemd 252, unified hierarchy) ran under QEMU 7.2 with software emulation, 4 CPUs,
4 GiB and no network device. A script in it unpacked the release archive and ran the commands of step 2 as extracted from
`docs/operations.md`. `burst.service` was the one host. The three core nodes were copies of the unit.

It differed from the guide in this: each node listened on a loopback address of its own, the cores had their own
directories, and the stores had `--failure-timeout 3s --shards 2` because emulation is slow. No time here is a measurement
of the product.

## Faults

| Fault | Evidence | Fix |
| --- | --- | --- |
| `systemctl restart` saved wrong results | systemd sent SIGTERM to every process of the service. Over three restarts, 5 of 78 recorded invocations ended in `Runtime.ExitError: signal: terminated`. | `KillMode=mixed`: 0 of 87 |
| The unit gave up for good | With `ca.pem` missing for 25 s, it reached the start limit and stayed failed after the file returned. | `StartLimitIntervalSec=0`: the host came back by itself |
| No pool could be created in a cgroup namespace with other processes, as in a privileged container | 4 of 4 test processes failed. No ancestor is visible, and a cgroup with processes cannot give its children a controller. | The processes move to a leaf: 4 of 4 pass when started at once |
| `Documentation=` named a file that nothing installed | | The guide installs `docs` |
| The guide said to drain a scheduler before an upgrade, but its schedulers are also stores | `burst drain core-1` tried to remove the store, and was refused only because three is the minimum | The guide and `drain --help` say so |
| `doctor` checked neither cgroups nor `/dev/fuse` | | It does, and fails on a read-only hierarchy |

Each set of three restarts submitted 90 invocations without retries. The other 12 and 3 were unknown to the cluster
afterwards. The script did not keep the submits' statuses; they were presumably refused, as emulation exceeds the 50 ms limit.

## What worked unchanged

- A function with `--memory 128` allocated 64 MB. At 200 MB of heap (Python and Node.js) or of `/tmp` it ended in
  `out of memory`, by `memory.max`, also after `daemon-reload`. The node stayed up.
- The 1,024th thread was refused. That limit is `RLIMIT_NPROC`, not a cgroup; the help of `--cgroups` said otherwise.
- `systemctl reload` reloaded the certificate.
- After SIGKILL, systemd restarted the node, and the interrupted invocation finished in its second attempt.
- `burst drain` waited for a running invocation. `systemctl stop` left no sandbox process, mount, FUSE connection or cgroup.
- After a reboot, and after a reset through SysRq, the services started and the functions still ran. A result saved just
  before the reset was readable.
- One process with all four roles, and a local cluster in a scope shared with a shell, both created their pools.
  `cluster down` removed the local cluster's.
- Python, Node.js and Go snapshots were built and restored on this kernel.

## Wrong guesses and effects of emulation

- Four restarts with one running invocation each gave the right result, which suggested that the node always exits before
  it reports a killed sandbox. It took 30 at a time, and the third such restart, to lose that race.
- With `-cpu Nehalem,+xsave`, a deploy failed in `PTRACE_GETREGSET` with `ENODEV`: a checkpoint needs the XSAVE state.
  `-cpu max` works.
- The first Go deploy lost its connection, while the guest reported soft lockups and the machine outside had a load average
  in the thousands. It succeeded in a later boot, against the three cores instead of the single process.

Not tested: Linux 5.19 itself, other versions of systemd, a real container engine, and a guest with swap.

## A shared cgroup

A host that was not alone in its cgroup used the nearest ancestor with the memory controller, to leave a login session alone. But a
wrapper shell in a unit looks the same, and its sandboxes then escaped `MemoryMax` and outlived the unit. The host now always takes over its
own cgroup, as it did in a container, which also deleted the search. That systemd leaves such a scope's controllers alone is by
reasoning: the kernel refuses to disable one that a child has enabled. This was tested against plain files, not under systemd.

A process is now created in its v2 cgroup with `CLONE_INTO_CGROUP`, since a move waits for an RCU grace period under a global lock.
The test runs on a real v2 hierarchy without controllers. The gain was not measured here.

## A second reading of the v2 code

A model read `internal/host/cgroup` and the launcher against the memory controller's section of the kernel's `cgroup-v2.rst`, and for the rest from memory. It ran nothing on v2 but the test above. It found no mistake in:
the files' names and values; `oom`, which counts at the cgroup whose limit was reached, against `oom_kill`, which counts at the victim's; the rule against inner processes;
`CLONE_INTO_CGROUP` with an `O_PATH` descriptor; and an ancestor's `memory.oom.group`, which a sandbox's own limit does not reach. Two differences remain, and save no wrong result:

- The headroom ignores `memory.high`, so a host under `MemoryHigh=` is throttled before it refuses work.
- Lowering `memory.max` below what a reused group still holds kills its spare, where v1 returns `EBUSY`. Both fail the start before any function code runs.

One lead is on v1: `memory.failcnt` also counts a refusal that reclaim resolves. If a sandbox's page cache reaches its limit, and the machine's OOM killer takes it in the same invocation, that would be saved as its own excess. It was not tried.
