# A copy's files have other device and inode numbers

Found by an independent tester (a model) of functions. A SQLite connection from initialization was read-only in a copy, or lost
committed rows to a second connection. `dlopen` by another path loaded a library twice.

**Cause.** `/tmp` is a new file system in every copy, and the root moves from the builder's disk to the image file system. SQLite
and the dynamic linker keep `st_dev` and `st_ino` to recognize a file.

| Option | Verdict |
| --- | --- |
| Give the files their old numbers | The kernel chooses a mount's device number. Impossible. |
| Rewrite the result of every `stat` | Complete, but two `ptrace` stops for each call, and SQLite makes several in each transaction. Not built. |
| Replace the pair of numbers wherever memory has it | A pair such as 59 and 2 occurs in ordinary tables, which this would corrupt. Not built. |
| Refuse an open database | Refuses ordinary Django and SQLAlchemy applications. Not built. |
| Find the fields through their structures | Chosen. |

**Fix.** The capture follows the linker's list of objects from `DT_DEBUG`. If a file of `/tmp` is open, it also searches for
SQLite's `unixFile`: a pointer to the two numbers, followed by a descriptor of that very file. Each copy fills in those fields from
`stat`.

**Tests.** `TestSQLiteRecognizesItsFilesInACopy` and `TestDynamicLinkerRecognizesItsLibrariesInACopy` fail without it, and the
tester's three cases pass. Of six small applications (Flask, FastAPI, Django, SQLAlchemy, diskcache, scikit-learn) the last release
refused none and saved an error for three. Now none is refused and none fails.

**Left.** Other code that stores the numbers still sees [some of them](#the-inode-numbers-of-tmp) change, and older
snapshots need a new deploy. **Cost.** Three system calls and at most one written page for each library in every start, and one scan
of memory at deploy if a file of `/tmp` is open. Neither was timed.

## An attempt at one rule

Only interception can keep the numbers. A file system has one device number on a machine, and chooses its inode numbers itself unless it is FUSE. So two
copies cannot have different writable files with the snapshot's numbers, short of passing all of `/tmp` through the host's process and memory.

A prototype notified `stat`, `fstat`, `lstat` and `newfstatat`, ran each in the calling thread as `madvise` is run, and put the old numbers into the result.
`TestFileNumbersThatAProgramHasStoredStayValid` passed. CPU time of host and sandbox in ms, three alternating runs on 4 shared cores at a load average of 50:

| In a Python handler | Without | With |
| --- | --- | --- |
| 2,000 calls of `os.stat` | 7, 7, 7 | 1,109, 990, 1,339 |
| 2,000 SQLite queries | 30, 29, 27 | 2,591, 3,067, 2,998 |
| Importing `asyncio`, `http.client` and three more modules | 63, 66, 78 | 379, 404, 421 |

It was dropped. seccomp sees no path, so every function would pay, and handlers that work today would reach their timeouts. The prototype stops
four times in each call; a tuned one needs two, which by that count leaves the same order of magnitude.

| Narrower rule | Verdict |
| --- | --- |
| Intercept only in snapshots with an open file of `/tmp` | Those are mostly SQLite's, which are right today at no cost. It would not replace the linker's fields. Not built. |
| Give initialization distinctive numbers, and replace or refuse them wherever memory has them | Interpreters keep them as digits, doubles and hashes, and stale `stat` buffers would refuse ordinary functions. Not built. |

## The inode numbers of /tmp

The attempts above asked for both numbers of every file. The worse of the two faults needs less. A copy created its files of `/tmp` in the order of their names, and a
tmpfs counts from 2, so after `create("b", "a")` each file had the number that initialization had seen for the other. The device number is the lowest free one, and so is often
equal too. A cache that is keyed by these numbers then answers with another file's entry.

It was wrong that only FUSE lets a program choose inode numbers: since Linux 5.9, each tmpfs gives them out in order.

| Option | Verdict |
| --- | --- |
| Have a copy skip all numbers that initialization has used | No file is taken for another, but a sole file, which keeps its number today, would lose it. Not built. |
| Have initialization's `/tmp` begin at a high number | The same, and a long-lived copy reaches that number. Not built. |
| Store each file's number, and let the restore skip to it | A new field that older hosts ignore. Not built. |
| Sort the snapshot's files by number, and fill each gap with a FIFO that is marked as deleted | Chosen. The format and the restore are unchanged, so it works on older hosts. |

A file that is older than its directory cannot be created at its turn. A placeholder takes its number, and the file gets one that named no other.

**Tests.** All five cases of `TestSavedInodeNumberNamesNoOtherFileOfTmp` fail without the fix. `TestFilesInInodeOrderCanBeCreatedAndTakeNoOtherFilesNumber` draws trees and numbers.

**Cost.** Nothing for an empty `/tmp`, and no mode changes. Each placeholder costs a start four system calls, so a `/tmp` with placeholders may have 256 entries in all. It was not timed.

**Left.** A `/tmp` that needs more placeholders, or has a file of 256 KiB and thus an overlay, is numbered as before. A barrier there would take the snapshot from every function that unpacks a model.
The device numbers and the package's inode numbers still change, so a copy can fail to recognize a file: `TestSavedNumbersIdentifyAFileOfThePackage` is the expected failure. The image's small serial numbers can also equal
one that initialization saw for another file.
