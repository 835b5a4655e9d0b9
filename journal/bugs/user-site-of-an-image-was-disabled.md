# An image's Python ignored the packages of `pip install --user`

Found by an independent tester (a model). It imported the system's version, because every sandbox had `PYTHONNOUSERSITE=1`.

**Fix.** Images do not get that variable. One without `HOME` that has `/root/.local/lib` gets `PYTHONUSERBASE`, since a sandbox's home is `/tmp`.

**Test.** `TestPythonOfAnImageSearchesTheUserSite`.
