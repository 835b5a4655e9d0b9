# Runtimes in the cluster, and images

## Problem

A deploy copied the interpreter of the deploying machine: 20 MB for Python and 40 MB for Node.js, each time. The same command gave different
functions on different machines, worked only on Linux x86-64, and could not take an image, a layer or a Java handler.

## A root is a series of sources

The host applies, in order: a stored root (a runtime, or the version that an update changes) or the layers of an image; the package with its
layers; and its own bootstrap. One extractor does all of it, so every rule about untrusted names exists once. Format 1 of the bundle, a whole root, is one more kind of section.

| Question | Options | Chosen |
| --- | --- | --- |
| Where a runtime is | A reference that hosts pull at each deploy: every deploy would depend on the registry. A tar file as one blob: it would share nothing with versions. | A manifest like a version's. Collection, repair, audit and backup needed no code, and a version's files are the same chunks. |
| How the catalog commits it | New commands: they would repeat the intent, the change ID and the check for drained stores. A row among the functions: shards and schedulers would each need a filter. | The deploy's commands, under the key `runtime/NAME`, into a table of their own. |
| A runtime that is replaced during a build or a backup | A list of retired runtimes, and a command that forgets them. | The replacement adds it to every open intent, and it goes with them. |
| Who pulls | The client: the operator could not limit registries, and gigabytes would cross a laptop twice. The gateway: it would decompress during a sale. | The building host. The gateway sends the allowlist and the credentials beside the spec, which is saved, and not in it. |
| Flattening | `mutate.Extract` reads the top layer first, so an entry can precede its directory, and a hard link its target. | Layers apply from the bottom. The extractor resolves links itself against the directories that it has created. |
| Redirects and token servers | The library refuses only literal private addresses, and says that names are out of its scope. | Every request must match the allowlist. |

An update now names its base too, so the gateway no longer repacks the old root on its disk.

An image keeps its modification times, because Python compares them with those in its bytecode, and the root is read-only. Owners are dropped
and everything is readable, since the sandbox's user is not the image's. AWS's images have their own `/var/runtime/bootstrap.py`, so burst's
bootstrap goes to `/.burst/runtime` in an image.

## Compatibility

`--runtime python` meant the deploying machine's interpreter, with the shared libraries that the package links to. Refusing that on a cluster without
runtimes would break every pipeline at the upgrade, so the machine's interpreter stands in for a runtime that is missing. It also stands in for a
runtime of machine files when the package needs a library beyond a fixed list. Sending only those libraries was rejected: they may come from
another C library than the runtime's. The tests' clusters register no runtime, so they take that path and the time that they took before.

`python` does not resolve to the newest `python3.N`, or adding a runtime would change other teams' deploys. `--copy-of` makes the choice explicit.

## Java

AWS's runtime client is in its images only, and a JRE has no compiler. The bootstrap is therefore about 700 lines of Java, committed as a 23 kB jar that a test rebuilds and compares.
It implements the interfaces of `aws-lambda-java-core` as proxies, so it works with the version that the package has. It has not been run against AWS's own jars: the tests declare the interfaces themselves.
To the rest of the host a Java function is a `provided` one, whose generators the checkpoint already renews.

## Figures

Single runs on 3 cores of a shared 32-core AMD EPYC virtual machine at a load average of about 45, with 3 stores and 2 hosts.

| | Upload | Root on the host | Whole deploy |
| --- | --- | --- | --- |
| Small Python function, the machine's interpreter | 20 MB | 232 ms | 1.6 s |
| The same on the cluster's runtime | under 1 kB | 549 to 794 ms | 1.4 to 2.4 s |

Wrong guess: that not uploading would be faster on one machine. The host reads the runtime with one call for each chunk, which costs more CPU than the stream did.
A host now keeps those chunks in memory for two minutes. That took the root from 717 and 774 ms, in each host's first build, to between 228 and 389 ms, and a one-line change deployed in 1.1 to 1.6 s
(six runs, load average 56). The goal of one second is missed on these cores, and was not measured on an idle machine. Hard links to an extracted copy would save most of the rest, but
a build overwrites `/etc/hosts` in place, and the files would no longer be verified.

`cluster up` took 12.5 s there with four languages, half of it for Java's 80 MB, so Java is not in the default list.

A layout with one 3 GiB file, which compresses to 24 MB, deployed in 16 s on the same cores. The peak resident memory was 91 MB for the client, 251 MB for the
host and under 300 MB for each store. Its working set was 491 kB, and its first start, with no chunk on the host, took 113 ms. An image of incompressible data was not tried.

An image of 3.0 GB in 30,000 files, stored in 197 MB, deployed from a registry in 20 s on three cores. No host's peak resident memory rose above the 615 MB of earlier Java deploys, and the stores' stayed under 410 MB.
With empty caches its first invocation took 445 ms at the client, for a working set of 1.6 MB.

## What a first user found

| Find | Change |
| --- | --- |
| `CMD python -m flask run`, in a Dockerfile's shell form, got the mode `exec` and started in 422 ms, against 29 ms behind a script with `exec`. Debian's `sh` stays the parent. | A command without `;`, `&`, `\|`, parentheses, backticks or a newline, whose first word is a program of the image, gets `exec` in front. |
| An entry point with CRLF, or for a missing interpreter, failed with "execve: no such file or directory" for a file that exists | Each names its cause, as do a missing mode and a missing command. |
| `docker save \| gzip` was "invalid tar header" | It is read. An OCI archive is refused with the advice to unpack it. |
| A function's builds went to random hosts, so on a large cluster no cache was ever warm | A gateway prefers the host of its last successful build of that function. A hash of the name would have sent every repeat to a host that fails the build. |

Whiteouts, hard and symbolic links, zstd layers, links that point out of the root, and 16 kinds of zip file gave the right files or a refusal with the cause.
A `bootstrap` that needs `curl` fails on a runtime made from a machine's files when it comes through the API. Adding `curl` would put its libraries into every Go function's version.

## On an idle machine

A 32-core AMD EPYC virtual machine with a default local cluster of 4 hosts. Eight one-line changes of a Python function were deployed back to back, in three alternating runs of each commit.

| `burst deploy`, ms | First | The next seven |
| --- | --- | --- |
| A random host builds (`d34b75d8`) | 1,183, 982, 956 | 771 to 1,325; 7 of 21 over a second |
| The last host builds (`0d009609`) | 979, 1,054, 1,005 | 708 to 862 |

The goal of a second is met while the host's caches are warm, which is 20 s for the encodings and two minutes for the chunks. A change after a longer pause is like the first, at about a second.
The time is spread evenly over extraction, the snapshot, chunking and the trial copies. Seeding the encodings from the runtime's manifest would help most on few cores, and was not built.

`TestLoadOfAnImageAndAZip` starts 640 restores a second from silence, at once after a deploy to empty caches, on 12 hosts. The zip and the image alternated three times.

| ms | Start p50 | Start p99 | Overhead p50 | Overhead p99 |
| --- | --- | --- | --- | --- |
| Zip | 26, 2.2, 2.4 | 435, 147, 36 | 148, 16, 17 | 578, 754, 512 |
| Image | 2.3, 2.3, 3.6 | 141, 71, 60 | 30, 19, 58 | 696, 620, 836 |

Neither is ahead by more than the runs differ. The first row's first run is also the cluster's first load.

## A deploy with cold caches

The same machine and cluster, restarted before each change, which is colder than a pause. Three alternating runs of three changes for each commit.

| ms | Extraction | Snapshot | Chunking | Trial copies and upload | `burst deploy` | A second change at once |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 302 to 353 | 198 to 282 | 172 to 209 | 194 to 239 | 982 to 1,157; median 1,077 | 791 to 927 |
| A stored root is written in 8 batches (`d51b9c54`) | 177 to 229 | 200 to 291 | 172 to 244 | 180 to 257 | 860 to 1,115; median 979 | 665 to 916 |

The 2,050 files were created in turn, and `openat` was 80% of the extraction's CPU time. **Three of nine cold deploys still take over a second**, all in the first run. What remains, from stack samples of one deploy on 11 busy cores:

| Stage | What takes the time |
| --- | --- |
| Extraction | Cold, 110 ms for one call to a store for each chunk. Directories and the checks of names take 50 ms in turn. |
| Snapshot | Python starts in 120 ms under the tracer, and the capture takes 50. |
| Chunking | 58% is compression of the runtime's chunks, whose encodings are known. 30% is writes to the spool, which is one file. |
| Trial | The first copy takes 130 ms, because each page that it touches is a traced fault. |
| Outside the host | 100 ms, of which 35 are the command's start |

A spool of 16 files was written and not kept, because it could not be timed on a quiet machine. The floor is the snapshot and the trial, about 0.4 s. Getting near it needs a manifest that takes the runtime's subtree by reference, with no extraction or chunking.

## An image against a zip, again

The test now follows the first surge with a second one. These are medians of nine pairs in three runs, with the worst in brackets. The machine's processors waited 96, 194 and 366 s for the physical ones, and the worst figures are from the last run.

| ms | Start p50 | Start p99 | Overhead p50 | Overhead p99 |
| --- | --- | --- | --- | --- |
| Zip, empty caches | 12 (1,199) | 288 (1,937) | 388 (2,033) | 1,970 (3,469) |
| Image, empty caches | 6.8 (40) | 161 (577) | 164 (870) | 1,349 (2,902) |
| Zip, second surge | 2.5 (201) | 6.9 (1,141) | 7.0 (605) | 12.3 (1,569) |
| Image, second surge | 2.4 (6.0) | 7.7 (884) | 6.5 (127) | 12.4 (967) |

Once hosts have the version the two are equal, as they must be, since both are the same kind of manifest. With empty caches the image is not slower; the zip also has each cluster's first load.
