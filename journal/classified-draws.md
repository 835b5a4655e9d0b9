# A draw is a barrier unless that call was identified

## Problem

The rule was that every draw is a barrier unless its site is listed. Three shortcuts still guessed "safe", and an independent tester (a model) found a shared
value behind each, with `full` and no barrier:

- The host discarded all draws of the interpreter and of `cryptography`, trusting the bootstrap's wrappers to have seen them. It did not observe the OpenSSL inside Node.js at all.
- A directory stood for the standard library, and a missing frame for one of its imports.
- A listed package stood for everything that it calls.

## Decisions

**The bootstrap marks the calls that it has classified, and the host keeps every other draw.** A wrapper brackets its call with two `access` system calls, as the
observation of the clock already did. The wrappers now decide only between `early` and `exec`.

| Option | Outcome |
| --- | --- |
| Wrap `AESGCM.generate_key`, WASI and the others | Rejected: the list has no end, and each release of a library adds to it. |
| Compare the counts of draws that the host and the bootstrap have seen | Rejected: one call draws any number of times, or takes a cached value. |
| One mark for the process | Rejected: it would hide another thread's draw. |
| A depth for each thread, by its thread pointer | Chosen |

An asynchronous call of `node:crypto` draws on the thread pool, where no JavaScript runs. While one is pending, the draws of threads without a bootstrap count as
classified. That is imprecise only while an accepted or harmless job overlaps with an unwrapped one. Draws before a bootstrap begins to observe are the interpreter's start.

**OpenSSL's harmless draws are identified by a function on the native stack**: TLS, blinding, the checks of a loaded key, and V8's seeds. Otherwise
every function that loads an RSA key would have got `exec`. A new key is drawn outside those functions. Without symbols nothing matches, which costs the mode and no answer.
In a shared `libcrypto`, `RSA_check_key` reaches its hidden helpers by tail calls and has no frame, so the caller's instruction is decoded too. My first version let Node.js count as the caller even below `libssl`, so a session ticket of the preparation made Node.js 18 select `exec`.

One case is still left to a wrapper. A Python that contains OpenSSL without its symbols reads the process ID for `os.getpid` and for a draw from the same file. Counting both would
send each such function with TLS to `exec`. Its only way to that generator is `ssl.RAND_bytes`, which is wrapped, [now in `_ssl`](bugs/direct-draw-from-ssl.md).

**A listed path matches only a call that names a drawing function.** Listing lines of NestJS, Knex, Axios, Sentry and Smithy would break with each release.
Node.js reads the callee's name from the source at the frame, and Python searches the names of the calling function. `factory(...args)` has no such name.

**Python's standard library is `sys.stdlib_module_names`**, and an import is harmless only if the body of such a module is on the stack. NumPy's `mtrand` is the one listed compiled module.

**Go's search for a harmless caller ends at the first frame outside the standard library**, apart from three packages that only forward a draw. Recognizing the main module
would have fixed the reported program, but not a library that draws in a callback.

## Cost

A deploy of Node.js takes 150 ms more of the host's CPU time, and 310 ms with egress (three runs each, on busy cores of a Xeon virtual machine), to read its symbols and unwinding tables. Each wrapped draw of initialization stops the process twice more, at the deploy only, as does each `access`. A randomized signature or encryption during initialization now selects `exec`.
One test had a shared key from an unpickled `os.urandom` and required no barrier; the host now reports it. The wheels of `cryptography`, which contain their own OpenSSL, were not available for a test.
