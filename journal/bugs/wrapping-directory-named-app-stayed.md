# A Python server's zip file kept a wrapping directory named `app`

Found by an independent tester (a model) of the fixes to the clients. With `-m uvicorn main:app` the deploy failed with "No module named uvicorn", and it succeeded once the directory had another name.

**Cause.** The arguments were split at colons, as a Java class path needs, so the attribute `app` seemed to name the directory.

**Fix.** For Python, `MODULE:ATTRIBUTE` names only a module or a `.py` file. Preferring files to directories in general would break `--app-dir=shop app:app`.

**Test.** `TestServerLosesAWrappingDirectoryUnlessItsArgumentsNameIt`.
