# Python ignored the `.pth` files of a package and its layers

Found by an independent tester (a model). Modules that such a file adds could not be imported. The directories were only inserted into `sys.path`.

**Fix.** The bootstrap processes the files once it observes draws. It skips binary ones: PyTorch's weights have the same extension, and `site.addsitedir` would fail on them.

**Test.** `TestPythonProcessesThePathFilesOfThePackageAndItsLayers`.
