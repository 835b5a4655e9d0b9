# An index with a gzip and a zstd manifest of one image was refused

Found by an independent tester (a model), with a layout like those of `podman manifest push --add-compression`.

**Cause.** Two manifests for `linux/amd64` counted as two images.

**Fix.** If all have one configuration, and so the same uncompressed layers, the first is taken. Always taking the first would silently pick one of two tags of a layout, so that stays a refusal, which now names the remedy.

**Test.** `TestIndexMayListOneImageInSeveralForms`.
