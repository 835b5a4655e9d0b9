# The first invocation of a copy

## Problem

A surge needs new sandboxes just when CPUs are short, and a fresh copy's first invocation cost 5 to 15 times a warm one. The goal was
twice, without running the handler. All figures are the sandbox's CPU time in ms, on four cores of an overloaded Xeon virtual machine, from
`BenchmarkFirstInvocationOfApplications` or its prototype.

| | Express, SDK | FastAPI, Redis | boto3 | Go, HTTPS | Next.js |
| --- | --- | --- | --- | --- | --- |
| Page faults | 2,100 | 1,900 | 2,400 | 950 | 3,100 |
| Their share of the CPU time, by `perf` | 30% | 48% | 38% | 41% | |
| The rest | Cold bytecode, regular expressions, `iconv-lite` | The tokenizer, for FastAPI's error messages | Certificate authorities, for each connection | Certificate authorities | Cold bytecode |

I had expected lazy imports and compilation. `--no-lazy` had already removed the latter, and only `iconv-lite` was imported late.

## Roofline

A page that a copy writes must be allocated, charged and copied: 3 µs here without the fault, and about 5 with it. Python writes a reference count to
every object that it reads, so FastAPI's 1,600 pages cost 5 ms at best, against 1 ms for a warm invocation. A new TLS connection adds a
handshake that a warm invocation does not make. So twice is out of reach for handlers this cheap, and the rest can only move off the event's path.

## Each change alone

In the order in which they were made; one run each, as restore + first invocation.

| Change | Express, SDK | FastAPI, Redis | boto3 | Go, HTTPS | Next.js |
| --- | --- | --- | --- | --- | --- |
| Before | 2.7 + 47.6 | 3.2 + 18.1 | 3.3 + 23.2 | 1.2 + 16.1 | 3.1 + 79.3 |
| Populate the written pages | 8.0 + 33.2 | 8.2 + 8.3 | 9.4 + 14.8 | 3.2 + 10.9 | 10.0 + 64.1 |
| Node.js runs the libraries' request paths | 7.8 + 13.2 | | | | |
| Authorities | | | 9.6 + 8.2 | 2.1 + 5.5 | |
| FastAPI's endpoint cache; botocore's models | | 7.6 + 5.5 | 7.7 + 7.9 | | |
| Priming, with only the population | 6.1 + 9.5 | 6.5 + 3.9 | 7.3 + 13.2 | | 11.2 + 28.8 |

Sentry's list of installed packages took the response of its test application from 1,305 to 26 ms.

All together, in three alternating runs against 931f99ad:

| First invocation | Express, SDK | FastAPI, Redis | boto3 | Go, HTTPS | Next.js |
| --- | --- | --- | --- | --- | --- |
| Before | 58.9, 60.2, 60.7 | 17.7, 18.2, 19.8 | 25.9, 30.6, 30.7 | 14.2, 14.8, 16.1 | 84, 87, 93 |
| Default | 12.5, 13.8, 13.9 | 5.6, 5.7, 6.2 | 8.9, 9.0, 9.3 | 6.7, 7.1, 7.9 | 55, 62, 71 |
| Primed | 10.1, 10.1, 10.7 | 4.2, 4.2, 4.5 | 6.0, 6.1, 6.4 | 6.2, 6.4, 7.2 | 30, 30, 36 |
| Median warm | 5.6 | 1.2 | 2.3 | 1.5 | 13 to 16 |
| Median restore, before and after | 3.8, 6.6 | 3.4, 8.2 | 3.4, 9.0 | 1.3, 2.4 | 3.4, 10.5 |

The goal is **missed** by default, at 2.5 to 5 times. With priming, Express meets it and Next.js is at it; the others are at 2.6 to 4.

## Pages

`restore-speed.md` dropped the population because an empty handler gained nothing. With thousands of pages it saves the exception, a read fault
before the write, and a TLB shootdown among threads, which alone was 12% in Node.js and Go. The total falls by 9 to 23%, and the restore
overlaps the acceptance.

| Source of the list | Verdict |
| --- | --- |
| The deploy's dry run | It does not run the handler, so it misses the pages of the frameworks. |
| The host's first copies (chosen) | Exact, also for versions of earlier releases, and every page is resident. The intersection of three drops the records that one event read. |

At first nothing was populated until three samples had ended, by which time the step of a surge has started most of its copies. The first sample is now
used at once. A populated copy cannot show that a page is not needed, so one restore in four stays plain until the third. The calls are one
`madvise` for each run of pages, because `process_madvise` on the own process needs Linux 6.13. Populating read pages was not tried.

## Preparing libraries

Only running code warms V8. So the bootstrap runs each library on clients, an application and a loopback server of its own; the function's
instances have its middleware. A tracer or a replaced method would see those requests, so either turns it off. Next.js cannot render a page without the function's code, but its copy of React can render other elements.

Go has no bootstrap. A breakpoint at `main.main` adds a call of `crypto/x509.systemRootsPool`. That changes no answer only if the program cannot name other
authorities later, so it is skipped if any function outside the Lambda client calls `os.Setenv`, or the files are writable.

Requests and `urllib.request` build a TLS context for each connection, so nothing can be loaded for them. Requests 2.32.0 shared one, and 2.32.5 reverted that.

## Priming

The events are the last part of initialization, so the barriers need no new rule. Three decisions:

- **A barrier of priming costs the priming.** Falling back to `early` would make a function slower for asking to be faster.
- **Calls get 403**, as in a warm-up event. A real call has no invocation to be recorded under, and an invented success could be cached in every copy.
- **The events repeat** for 200 rounds or 3 s. A second initialization gets the same count, or generators with a constant seed would differ.
- **Growth ends the repetition**, at a quarter of the memory or of `/tmp`. A handler that left 3 MB behind filled the `/tmp` of every copy.

With 27 of the test applications primed, every answer equalled a fresh process's, but only 5 kept the priming: most handlers draw an ID, which they could have kept.

## A second pass

Same method, on four cores beside other load. Runs of one build differ by up to 30%, so each figure is the median of three or more alternating runs.

**Where it goes.** The profiles are flat. Per copy, for Express, boto3 and Go: populating 4.4, 7.2 and 1.5 ms; read faults 2.6, 2.3 and 1.6, mostly
fault-around; the exit 2.5, 3.9 and 1.9; Go's TLS handshake 1.3 and its stack growth 0.7. The bootstraps' loops do not show in the profile of a checkout.
There, Node.js spent 9% in TurboFan, 9% in page faults and 8% in scavenges: every copy optimizes the same functions again.

**A tighter roofline.** No connection survives a snapshot, so a first invocation costs at least a warm one that connects again, plus about 2 ms of read faults.
The benchmark now measures the former. It is already 2.1 to 2.8 times a warm invocation for FastAPI, boto3 and Go, so no change to the snapshot can bring those to twice.

| First invocation | Express, SDK | Bundled | FastAPI | boto3 | Go | Axios | Next.js |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 10.2, 14.2, 18.9 | 20.2, 20.6, 20.8 | 5.3, 5.5, 5.8 | 8.7, 8.9, 10.4 | 5.9, 5.9, 7.5 | 13.4, 14.5, 15.7 | 54, 58, 60 |
| After | 11.5, 12.1, 12.9 | 16.5, 18.1, 18.7 | 4.5, 5.1, 5.3 | 8.6, 8.8, 10.1 | 6.3, 6.3, 7.0 | 9.4, 10.0, 11.0 | 37, 38, 39 |
| Primed, before | 10.0 | 15.9 | 4.1 | 6.1 | 6.1 | 9.4 | 44 |
| Primed, after | 9.9 | 10.5 | 3.9 | 6.0 | 6.2 | 8.8 | 19 |
| After, against warm | 2.6 | 3.7 | 4.6 | 4.2 | 4.2 | 4.8 | 2.5 |
| After, against warm with new connections | 1.7 | 3.2 | 2.0 | 1.8 | 1.5 | 1.7 | 2.5 |

The goal is still **missed** by default. Primed, Next.js meets it and Express is at it. Flask with boto3, which nothing was tuned to, had 16.6 before and 18.9 after, against 9.5 and 10.2 warm.

| Change, alone | Gain | Verdict |
| --- | --- | --- |
| Node.js runs HTTPS and Axios against itself | Axios 13.5 to 10.3 | Kept |
| Next.js's React renders a table | 72 to 49. At first none, because the server loads its pages in the background. | Kept |
| redis-py's version is cached | It parsed its metadata for each connection, which touched 1 MB | Kept |
| Python makes a TLS handshake in memory | The first one in a process costs both ends 3 ms more. In boto3's benchmark that is within the noise. | Kept |
| Node.js 20's budget before TurboFan is 1 MB of bytecode, not 66 KB | Express's invocations 2 to 500 take 12 to 15% less, and the copy has 9 MB less. Next.js's first: 56 to 42; its next hundred take 8% more. Three CPU-bound loops are within the noise. | Kept. Node.js 22 counts 3,000 calls by default. |
| The same budget, set only at the snapshot | Half of that, since small budgets remain | Dropped |
| 300 or 1,500 rounds of preparation; `--always-sparkplug`; eager feedback vectors | None; 60% worse; none | Dropped |
| Three more rounds after the last full collection, which drops unused maps | Express 13% less, Next.js 12% more | Dropped |
| A semi-space of 2 MB, not 16 | Express 4 to 8% less and half the memory, Next.js 6% more | Dropped |
| Shrinking the semi-space before the snapshot | It grows again, and Next.js's first took 33% more | Dropped |
| Filling the holes of Python's heaps, as for Node.js | 4 to 8% of the pages | Dropped |
| Immortal objects (Python 3.12, 3.14), whose reference counts are not written | 28 to 39% of the pages and 2 ms of 16. Only for code, types and strings: 10 to 25% of the pages. | Dropped: finalizers would never run, and the safe part gains about 1 ms. |
| Populating the pages that are read | Not built. It would only move 2 ms from the invocation to a restore that already outlasts the acceptance. | |

A bundled SDK stays cold by default, because nothing names its classes. Next.js 14 and 16 gain nothing (97 and 57 ms); the cause was not examined.

A preparation that reached its timeout during a `fetch` left that request's resource timing in every copy, because the entry was recorded after the others had been cleared.
With timeouts of 60 to 360 ms, 47 of 301 plain processes kept one. Now that the request is awaited first, none does.

## State that the preparation left

Private clients were not enough, because two libraries keep state for the whole process.

**The AWS SDK caches its configuration files, even missing ones.** Passing every option would depend on the SDK's version, and the cache cannot be cleared. So
each prepared request runs with `AWS_CONFIG_FILE` and `AWS_SHARED_CREDENTIALS_FILE` set to an absent path. The function's unawaited I/O ends first. A timer of the
function that creates its first client during one of those requests would still read that path.

**Loading `fetch` installs a global dispatcher**, in a property that cannot be deleted.

| Option | Outcome |
| --- | --- |
| Skip the load if the package has undici | Rejected: it misses nested and bundled copies, and costs 100 ms in each copy that never imports it. |
| Set the property to `undefined`, and wrap `fetch` | Rejected: the function may have kept the original `fetch`. |
| Intercept the definition, and complete it at the first read by Node.js or the first use of `Headers` and its relatives | Chosen. Checked by hand on Node.js 18, 20, 22 and 24. |

The prepared requests use a new `Agent` of the installed dispatcher's class, so it no longer matters who loaded `fetch`. After the line by which `pg` loads it, a
copy's first request took 155 to 199 ms of CPU, and now takes 6, as without it.
