# A host followed an image's link on its own file system

Found by an independent tester (a model) of the guards. With `/var/task -> /app` in an image and the mode `exec`, the deploy got 503 if the host
had no `/app`. If it had one, the host listed that whole tree as root, so a deployer could learn which paths exist there.

**Cause.** The search for Ruby's runtime client walked `root/var/task` through `os.DirFS`, for which the kernel resolves an absolute link from the host's root.

**Fix.** `bundle.ResolveInRoot` resolves a sandbox's path one name at a time, and the walk starts at its result and follows no link. It takes an `fs.FS`, because the
same search also runs on a volume's manifest, where `openat2` cannot help; there a link at `/var` made a Ruby snapshot fail to open. `os.Root` was no option: it refuses
every absolute link, and these are valid in an image. Searching the whole root needs no resolution, but would escape the IDs of other clients in an image that merely has the gem.

**Other sites.** Every file operation of `bundle`, `ociimage`, `buildinput` and `host` was read. The test for `/etc/cpuinfo` used the same `os.DirFS`, and the test for Go's client was confined to
the snapshot's directory instead of its root; both now use the resolver. The extractor passes the kernel only paths below directories that it created, the writers of
`/etc` use `os.Root`, the scans of a root and of `/tmp` follow no link, and the checkpoint opens files through `/proc/PID/fd`, `map_files` or `RESOLVE_IN_ROOT`.

**Tests.** `TestSearchForRubyClientResolvesLinksWithinTheRoot` fails without the fix. `TestResolveInRootAgreesWithTheKernel` compares 1,500 seeded paths with `RESOLVE_IN_ROOT`.
