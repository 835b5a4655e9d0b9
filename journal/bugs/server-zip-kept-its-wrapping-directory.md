# A server's zip file kept its wrapping directory

Found by an independent tester (a model) of the clients. A directory compressed in Finder or Explorer failed its deploy with `--handler server.py --port 8080`.

**Cause.** A server's handler is the interpreter's arguments, so no file was expected, and the top always counted as the package.

**Fix.** The package is the outermost level at which an argument names a path, a module or a class, and the top if there is none. Removing a sole directory unless an argument names it would break
a package that has only `static/`, or only `com/` for a Java class.

**Test.** `TestServerLosesAWrappingDirectoryUnlessItsArgumentsNameIt`.
