# Three snapshot modes

## The problem

With default settings and a deploy that succeeded, SQLAlchemy's `create_all` and `psycopg_pool` failed the first invocation of every copy, Faker gave
one UUID in all of them, and `pg.Client` was refused. Three rounds of fixes had each added a guess: waits of 100 ms, 2 s, 5 s, 10 s and 20 s for
requests to end (unawaited-initialization.md), `ECONNRESET` for a connection that looked busy (snapshot-truncated-a-reply.md), and each guess caused the next
bug (pool-filled-during-the-snapshot-wait.md). An idle connection and a paused reply have the same bytes, so no further guess can be right.

## Options

A review of the last release measured the first four, with the modes emulated inside the packages of 16 applications, on two shared cores.

| Option | Result |
| --- | --- |
| Always execute the program | Right, and 13 to 136 times the start time, except for Go. Kept as the last fallback. |
| Compare the memory of two initializations | Identical runs differed in 146 to 1,022 pages, against 4 that depended on entropy. |
| Flag a handler that writes a page which depends on entropy | It flagged 9 of 10 applications, six of them right. |
| Save before the first step that copies cannot share | Every answer right, at 21 to 651 ms. **Chosen.** |
| Refuse an open socket, as CRaC does | Refuses ordinary applications. It is `--snapshot full`. |

So a bootstrap, the tracker of draws and the capture all report a `barrier.Barrier`, and one loop (`SelectSnapshot`) tries `full`, `early` and `exec`.
Each attempt is judged on the process that it saves, so an initialization that differs between runs cannot defeat a check.

## Decisions

**`exec` is an image without a process.** It has the mounts, spares, supervisor, cgroup and working set of any other, and its program ends in `execve`
where a restore would resume. Nothing above the sandbox knows the mode. The rest of initialization runs in the phase that after-restore hooks already had, so its
failure is the invocation's result, and its waits for pages and a CPU do not count. The limit is `--timeout` or 10 s, which is what Lambda ends up allowing. The deploy's 2 minutes
would let a hung database hold every slot for that long. The host's self-test passes while such a sandbox runs its own code. A prewarmed one that hangs is killed after
2 minutes: freezing it, as a slow hook is frozen, would hand its expired timeouts to a later invocation.

The first version had a wrong answer, which its own test caught once: a prewarmed sandbox failed to initialize, and an invocation that was submitted after the cause had ended took it before its exit
was noticed, and saved that error. Hooks had the same race. The failure of a sandbox that was started for no invocation now makes the host start a new one, as for a stale reused sandbox.

**No wait for requests.** A socket that is open in the stopped process is a barrier, also one that the server has just closed, because a fresh process might have used it in time. Having the relay hold
new connections from the first poll was not built: a request either ends before the stop or leaves a socket. The capture still waits until all threads block, so
that one which is about to connect does so. A thread that runs on is a barrier only with egress, and only after 5 s: a JIT compiler or a loaded host must not cost a function its snapshot, and
a computation goes on rightly in a copy. The cost is that an unawaited `fetch`, which the waits kept in a full snapshot, now runs in every sandbox until it is awaited.

**A hook is believed only on evidence.** The last manual told users to reconnect in an after-restore hook, so those functions have open sockets. Excusing any function with a hook would
bring back the dead pool for one whose hook only reseeds. The deploy restores a copy instead, and counts: it needs as many connections to each server as the snapshot had. A closed descriptor is
enough only in a process with one thread, because Node.js and reader threads close a dead socket by themselves.

**Timers at an early snapshot.** A client starts its connect timeout, and the snapshot follows. With the snapshot's age on the clock, `pg` timed out in 13 of 13 copies. An early copy therefore resumes the monotonic
clock. Resuming it where the capture read it would still charge every copy for the wait for idle threads (up to 500 ms) and for the capture itself. So an early capture skips that wait,
and the clock resumes where the threads were stopped. It cannot go back to the barrier, because other threads may have read it since. A deadline on the wall clock, as in the locks of Python 3.10 and
earlier, does pass; a read of that clock and the start of a thread both precede it as barriers.

**The 100 MB rule uses a measurement**: the private memory of a sandbox of the fallback at its first poll. The size of the full snapshot would also refuse a function that builds its table first and connects last,
which `early` serves well.

## File numbers: a limit

An open file of `/tmp` is a barrier, since comparing a stored `fstat` with a later `stat` is how log rotation and lock files work. SQLite's files are exempt because a copy corrects their numbers, deleted ones because they have no
path, and mapped ones because Python's `mmap` and the JVM keep a descriptor for a mapping, and a mapped model is the main reason to use `/tmp` at all.

What remains cannot be decided. Every import calls `stat`, so every initialization has seen such numbers, and whether one is kept and compared depends on a later handler: two programs can have made the same system calls
up to the snapshot, and only one of them compares. Nor can the numbers be kept, apart from most inode numbers of `/tmp`. Two mounts cannot share a device number, and intercepting `stat` made it about 150 times slower (file-ids-in-copies.md). Treating every `stat` as a barrier
would leave no function a snapshot. The manual states the limit, and `--snapshot exec` removes it (`TestFileNumbersOfClosedAndPackageFilesStayValidWithoutASnapshot`).
