# Python ignored the `.pth` files of a package and its layers

Found by an independent tester (a model). Modules that such a file adds could not be imported. The directories were only inserted into `sys.path`.

**Fix.** The bootstrap processes the files once it observes draws. It skips binary ones: PyTorch's weights have the same extension, and `site.addsitedir` would fail on them.

A server with `--port` has no bootstrap, and still ignored its layers' files, as a reader of that fix (a model) noticed. The platform's own `.pth` file now processes them. Its package's stay unprocessed, as in `python server.py`.

**Tests.** `TestPythonProcessesThePathFilesOfThePackageAndItsLayers` and `TestPythonServerProcessesThePathFilesOfItsLayers`.
