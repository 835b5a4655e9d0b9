# Giving the answers of AWS's runtime clients

## Problem

The bootstraps were written from a description of Lambda, and ordinary handlers got wrong answers as successes:
`Decimal("12345678901234567891")` became a float, and `(event, context) => adapter.proxy(server, event, context)`
saved the server object. The corpus compared a restored copy with a fresh process, so both were wrong alike.

`test/corpus/clients_test.go` now runs a reference as a `provided` runtime in the same root, and compares.

- Node.js: `aws-lambda-ric` from npm. Lambda uses 3.3.0 up to Node.js 22 and 4.0.2 from 24, and they differ: 4.0.2
  has no callbacks, takes a returned value, and words errors differently. Where 4.0.2 gives a result we give it on 24.
  Where it refuses or crashes we follow 3.3.0, because callbacks on 24 already worked here.
- Python: `awslambdaric` is only on PyPI, which the tests do not use. The reference is a short model on the real
  `simplejson`. Once, by hand, the model was replaced by the Python code of `awslambdaric` 4.2.3, with `urllib` for
  its C extension. All results, error objects and the context's `repr` and `vars` were equal on 3.9, 3.12 and 3.14.
  Logs differed in white space, escaping and the order of JSON keys.

Reading the source missed two things that the comparison found: a returned function is a `TypeError` from the native
addon, not `null`; and a refused key is named `decimal.Decimal`, not `Decimal`.

## Is a returned value the result?

Lambda up to Node.js 22 ignores it, and our manual promises that it works. `(...args) => queue.push(args)` and
`(...args) => 1` look the same from outside.

| Rule | Fails on |
| --- | --- |
| At once, if `handler.length < 3` (before) | Wrappers with rest parameters, and `context.succeed`: a wrong answer. |
| When the event loop is empty | A plain value with a connection pool open: a timeout. |
| By the value's type | An incidental number or string: a wrong answer. |
| When the asynchronous work that the call started has ended | A queue that a timer from initialization drains: a wrong answer. |
| When the loop is empty or the callback and context are unreachable (chosen) | A stored context with a busy loop: a timeout, as on Lambda up to 22. |

The other rules were rejected by counterexample, not built. Only the last never saves a wrong answer. A full
collection would read the whole heap of a copy, so the first test, after 1 ms, is a scavenge. It does not clear a
`WeakRef`, but it does clear a `WeakSet` entry, in Node.js 18 to 24. Full collections follow from 100 ms, for a context
that was promoted. They are skipped when the value is a timer, server or stream, which covers the HTTP adapters.

A handler whose source shows a simple signature, no `arguments`, and only reads of the context's data needs none of
this, and its value counts at once. The test is a regular expression that errs towards waiting.

That rule broke a handler that worked before: a plain value, a context kept for logging, and a connection pool. The
deploy now searches the package for uses of `succeed`, `fail` and `done`. Without one, only the callback must become
unreachable. Taking the value just before the deadline was rejected: it saves an incidental value in place of a timeout.

`BenchmarkReuse` before that test existed, two runs on a 32-core AMD EPYC virtual machine at a load average of 36: an async handler takes 0.43 and
0.53 ms (0.43 and 0.48 before), a plain value 0.51 and 0.61 ms, and a plain value with a busy loop 2.2 and 2.7 ms.

## Python's encoder

The `json` module cannot write a `Decimal` as it is, and has no hook for a named tuple. Walking every result in Python
would give up its C encoder. `marshal.dumps` is a C walk that refuses every subclass of a container, so it selects:
what it accepts goes to `json`, and the rest to a Python encoder with `simplejson`'s rules. Its default format is
needed; version 2 keeps no references, so it does not stop at a cycle.

Non-ASCII text stays UTF-8 before 3.12 too. The JSON value is the same, and escapes would push results that work
today over 6 MiB.

## The event loop before a handler

Timers that expired while a copy waited must fire before the handler, or an expired token looks valid. Minor faults at
the handler (`BenchmarkFirstInvocation/node`, same machine, two or three runs each):

| Build | Faults |
| --- | --- |
| Before | 295 to 319 |
| Always two turns of the loop | 415 to 428 |
| Only if the snapshot has an active timer or socket, 16 warm-up calls | 365 to 377; 317 and 333 after an unrelated change |
| The same, 64 warm-up calls through both branches (chosen) | 299, 304 |

The wrong guesses for the third row were `process.report`, which finds unreferenced timers, and
`--no-memory-reducer`; removing either changed nothing. It looks like a V8 tiering threshold that the copy crossed, which
was not confirmed. Python is unchanged at 200 to 207.

## The locale

Lambda sets `LANG=en_US.UTF-8`. Few deploying machines have it compiled, and `localedef` needs a package of sources.
A link to `C.UTF-8` would format `1234567` without separators and say nothing. The bundle therefore patches the
numeric, monetary and time items into copies of `C.UTF-8`'s files; the items came from a comparison with `localedef`'s
output. Collation stays by code point.
