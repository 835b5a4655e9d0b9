# All sandboxes shared root's limit of inotify instances

A lead of an independent tester (a model) of the guards. The kernel adds a user namespace's inotify instances and watches to those of its
owner, and applies `fs.inotify.max_user_instances` (128 by default) to that sum. Root created every sandbox's namespace. So one function,
or 128 copies with one watcher each, would make `inotify_init` fail with `EMFILE` in every other function and in root's own programs.

**Shown** without a sandbox, inside a user namespace with a limit of 4, so that the machine's limit was not used up: two child namespaces
of one owner got 4 and 0 instances, and two of different owners got 4 each.

**Fix.** The launcher creates each namespace as another effective user, drawn from 2^24 that no function has. That also separates the sum
of queued signals, so the launcher no longer lifts that limit. A limit in each namespace was no option, because it leaves the sum.

The host thereby loses the capabilities that an owner has. It used one, to read a sandbox's CPU limit without `CAP_SYS_RESOURCE`, and now reads procfs.

**Test.** `TestSandboxesShareNoUserWithTheHostOrEachOther` fails without it. **Cost.** Six system calls for each spare. Two sandboxes may draw one owner, and then share its limits.
