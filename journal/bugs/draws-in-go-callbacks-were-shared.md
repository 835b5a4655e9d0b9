# A draw in a callback of a listed Go package was shared

Found by an independent tester (a model). The search for a harmless caller ended only at the main module, and `go build main.go` records none. A UUID from a callback of go-redis was equal in ten copies.

**Fix.** The search ends at the first frame outside the standard library, and a module that is built from a directory counts as the program's own. See [classified-draws](../classified-draws.md).

**Test.** `TestGoCallbackDrawIsABarrierAndSelectIsRenewed`.
