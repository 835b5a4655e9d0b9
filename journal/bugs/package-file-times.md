# A changed static file got a 304

Found by an independent tester (a model) of functions. Every file was dated 2020-01-01, so an ETag of size and time survived a
deploy that changed the content.

**Fix.** The package's entries get the time of the build. A time derived from the content was rejected, because `If-Modified-Since`
needs it to increase; the source's own time is constant in reproducible archives. `TestPackageFilesHaveTheTimeOfTheirBuild` fails
without it, and the tester's case passes.

**Cost.** Each deploy invalidates such validators for unchanged files too, and changes the manifest's file tree. A rollback brings
the earlier time back.
