# A layer's `nodejs/nodeN/node_modules` was silently ignored

Found by an independent tester (a model). One module was missing, and another had the generic version. Only `nodejs/node_modules` is linked into the search path, by a host that does not know the version of Node.js.

**Fix.** The bootstrap fails the deploy with the remedy if the directory of its own major version exists, and `NODE_PATH` does not name it. A server with `--port` has no bootstrap, so its preload got the check later.

**Tests.** `TestNodeLayerForItsMajorVersionIsRefusedWithTheRemedy` and `TestNodeServerWithALayerForItsMajorVersionIsRefused`.
