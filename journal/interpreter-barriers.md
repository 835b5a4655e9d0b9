# Barriers in Python and Node.js

## Problem

The bootstraps guessed from one initialization. About 1,000 lines of bytecode analysis decided whether a seed was constant, a draw
under 128 bytes counted as a key, and timeouts decided when I/O had ended. Each wrong guess was a wrong answer: Faker and Chance
gave one UUID in every copy, and `psycopg_pool` failed the first invocation of each.

## Decisions

**Every draw is a barrier unless its site is listed** (`burst_sites.py`, `sites.js`). Real libraries drew in unexpected modules:
`import httpx` through Rich, redis-py through OpenTelemetry's context keys and a pool ID, and node-redis for a client ID. A listed site
may not fill a pool, because the function's own call could then take a value unobserved. Sequelize fills that of `uuid` 8, so the
slices of that pool are observed. Node.js used to sample stacks after 5,000 calls, which could hide a second site behind an accepted
one; too many calls are now a barrier.

**Seeds are compared by call site.** Membership in the first run's set of states is wrong for `time + index`, whose ranges overlap.
Comparison by order is wrong for a loop over a set. A site is constant if its sorted states are equal, variable if each differs in
order, and otherwise a barrier. A seed from a small range, such as `time % 7`, can be equal in both runs. The bytecode analysis
recognized some of those; the comparison cannot, and like a timestamp they are shared.

**A function's own generator with a clock seed is a limit.** `x = Date.now()` is the same program for a timestamp and a seed until
a handler uses `x`, and no handler runs at a deploy.

**NumPy's draws are seen through its locks.** Its methods are compiled, but each holds a lock from a replaceable factory. Taking the
lock is not always a draw, so the state is compared at the release.

**An early snapshot precedes any thread or worker**, so it is always taken on the main thread. Python finds the point with a profile
function, which sees `datetime.now` and leaves no wrapper in copies. No garbage collection precedes it, because that time would count
against pending timers. Node.js keeps its `Date` proxy, since libraries compare the constructor that they have stored, and moves
`performance.timeOrigin` by the age that the monotonic clock omits.

**Another thread's draw after the report blocks until the restore.** That replaced the polling of the process ID in workers.

**PostgreSQL is handled in the driver.** A hook for each pool would have left a plain connection as a barrier, and could not know
whether a pooled session had state. The server is asked instead (`postgres.json`), and statements are searched for what it does not
list, such as custom settings. The socket is closed without the driver's knowledge and reconnected at first use: an eager reconnect
would open a connection in each sandbox of a surge, also for a handler that never queries. psycopg begins a transaction before any
query. One at read committed that has only read is begun again, so `now()` is the copy's, as in a fresh process. The first version of
the Node.js hook suspended nothing, because its own query matched the pattern for custom settings.

**Node.js still waits for unawaited I/O**, since CommonJS has no other way to load data. Its timeouts now decide only the mode.

## Not done

Faker for JavaScript and Chance keep their state in closures and are not renewed. MySQL, MongoDB, pg8000 and asyncio clients have no hook.

## Later finds

- A state that `getstate` or `get_state` has read from a generator without a seed was shared if the function kept it. Reference counts
  cannot follow it into a pickle, so the read itself is a draw. That includes copying such a generator.
- `lastval()` failed in a copy after an `INSERT` of initialization. The server lists no such state, so the probe calls it in a `DO` block.
- redis-py's pipelines bypass `execute_command`, so commands are now read where a connection sends them. A node-redis client without a
  handshake made a raw `SELECT` look like one; a handshake's commands must now follow from the client's options.

## Clock reads that no wrapper sees

An early snapshot followed a read by native code (`functools.partial(datetime.now)`, SQLite, `Intl`, a `vm` context), and one by a
preload, which runs before the bootstrap's wrappers. Copies then had the deploy's time.

| Option | Outcome |
| --- | --- |
| More wrappers | Rejected: the list has no end. |
| Compare the memory of two initializations | Rejected: addresses and hash seeds differ too. |
| Take the snapshot inside the read | Rejected: the bootstrap must report and reseed, which it cannot do below arbitrary native code. |
| Observe every read, and select `exec` | Chosen |

In an early run the vDSO's clock functions make system calls, and a seccomp filter stops those of the wall clock. The wrappers still choose the
point of the snapshot, so they now decide only speed. A bootstrap brackets its own reads and those of listed imports with two `access` calls: a
count of them could have hidden a native read behind a call that read nothing, and a preload has no client for a request.

With 23 applications forced to `early`, two libraries read the clock without returning it: OpenSSL's generator, and ICU under Node.js (the first
`toISOString`, the constructor of `Intl.DateTimeFormat`). They are recognized by a function on the stack, not by their file, because OpenSSL also dates
certificates, and ICU may be linked into Node.js. V8's own functions were tried first, but conda-forge's Node.js 24 hides them. A build that hides
these too selects `exec`.

Python's `logging` was exempt too, but a program can keep a record and its time. Its first record now ends the early snapshot. `console.log` shows its time to no code.
