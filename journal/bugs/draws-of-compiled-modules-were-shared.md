# A compiled Python module's draws at import were shared

Found by an independent tester (a model). A module of Cython has no frames, so its call of `uuid4` came straight from the import system, which counted as an import of the standard library.

**Fix.** Only the body of a standard module is harmless. The fork hooks of a compiled module, which were dropped for the same reason, are kept. See [classified-draws](../classified-draws.md).

**Test.** `TestDrawOfACompiledPythonModuleIsABarrier`.
