# What goes into a function's root file system

## Problem

A host has only the `burst` binary, so a version must carry its interpreter. The root has to be complete enough
for real libraries, small enough for 6,000 deploys, and the same bytes each time so that versions share chunks.

## Options

| Option | Why not |
| --- | --- |
| Download a runtime image | Needs a registry at deploy, and the user's native extensions were built for the user's interpreter anyway. |
| Copy the interpreter's prefix | The pyenv installation on the development machine has 460 MB of `site-packages`, 123 MB of tests and a 44 MB static library. |
| Run `ldd` on each binary | It can execute the package's code on the deploying machine, and it needs a zip unpacked first. |
| Ask the interpreter for its paths, then follow `DT_NEEDED` with `debug/elf` | Chosen. |

Only the last was built. The root is listed in memory and streamed; nothing is unpacked on the client.

## Results

32-core AMD EPYC virtual machine, shared with other work (load average 5 to 7), Python 3.11.7 and Node.js 20.

| Root | Unpacked | Entries | Compressed | `Write`, one compressor | `Write`, 8 compressors |
| --- | --- | --- | --- | --- | --- |
| Python | 51 MB | 2,036 | 19.8 MB | 717 ms | 386 ms |
| Node.js | 94 MB | 734 | 39.8 MB | 1,151 ms | 330 ms |
| `provided`, a script | | | 3.9 MB | 104 ms | 39 ms |

Parallel compression, with a 512 KiB window, costs 1% in size. About 150 ms of Python's time is the pyenv shim.
`Extract` takes 210 to 280 ms. A whole deploy of a trivial function took 1.8 to 2.8 s at a load average of 60,
and a redeploy stored 1.9 MB of new chunks for Python and 4.4 MB for Node.js. A 1.2 GiB zip deployed in 17 s, and
the client's peak memory was 174 MB.

The machine's files are the first zstd frame of a bundle and the package is the second, so a client that deploys many
functions keeps the first for a minute. That alone takes a small Python package from 436 ms to 1.2 ms. The 19.8 MB
are still sent each time. Sending a reference instead would need the gateway and the building host to hold runtimes,
and with a random builder among 2,000 hosts, 6,000 deploys would find few of them there. It was not built.

Two details matter more than they look:

- **Debug sections.** pyenv's `libpython` is 23 MB with them. Cutting a machine's ELF file at the end of its last
  segment needs no `strip` program. The package's own files are never cut.
- **Bytecode.** A fixed modification time makes every `.pyc` stale, and the root is read-only, so each copy would
  recompile every module that it imports late. A `.pyc` that matches its source at deploy is rewritten as
  "unchecked" (PEP 552). One that does not match is dropped, or it would become the code that runs.

## What failed

- `DT_NEEDED` misses libraries that are opened by name. Debian's `cryptography` failed at import because OpenSSL
  could not load its `legacy` provider. `ossl-modules` now follows `libcrypto`. Other such libraries must be vendored.
- conda-forge's Python found no time zones, because its search path is compiled to its own prefix. `PYTHONTZPATH`
  is now set.
- Running scripts through generated variants found that CR-only line endings gave "no such file or directory" for a
  file that exists. They are now converted, as CRLF was.
- AWS's tutorial shell bootstrap waits in `curl`, a subprocess, which a snapshot cannot hold. Restarting the script
  in each copy would hide that, but would break the rule that initialization runs once. The deploy fails and names
  the subprocess, and two lines of bash fix the script.

## Commands on a quiet machine

`test/time-commands.sh` at commit 8d2954a, three runs on an otherwise idle 32-core AMD EPYC virtual machine, 4 hosts
and 3 stores, no link cap. The first run, on a machine that had just started, was the worst for the large deploys.

| | Median | Worst | Goal |
| --- | --- | --- | --- |
| `cluster up` | 0.69 s | 0.69 s | |
| Deploy, small Python / Node.js | 1.0 / 1.3 s | 1.3 / 2.0 s | |
| Deploy, 300 MB (initialization alone is 0.74 s) | 2.0 s | 4.3 s | 3.7 s; the worst run missed it |
| Redeploy with one line changed, 2.5 MB new | 2.0 s | 2.5 s | |
| Deploy, 1 GiB package | 8.5 s | 15.6 s | |
| Reused sandbox, p50, Python / Node.js | 4.1 / 4.9 ms | 4.8 / 4.9 ms | 3 ms; missed |
| 6 MB event and result, p50 | 234 ms | 241 ms | |

The Runtime API and the bootstrap account for 0.17 to 0.18 ms of a reused invocation, and about 100 ms of the 6 MB
one (`BenchmarkReuse` in `test/corpus`, on a busy machine).
