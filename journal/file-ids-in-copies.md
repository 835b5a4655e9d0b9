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

**Left.** Other code that stores the numbers still sees them change (`TestFileNumbersThatAProgramHasStoredStayValid`), and older
snapshots need a new deploy. **Cost.** Three system calls and at most one written page for each library in every start, and one scan
of memory at deploy if a file of `/tmp` is open. Neither was timed.
