# FastAPI still lost its commit if uvicorn was a subprocess

**Found by** an independent tester (a model). With `--workers 2`, or a launcher that does not `exec`, and `--no-reuse`, ten requests got 200 and none committed.

**Cause.** [The first fix](fastapi-lost-its-commit-after-the-response.md) was in the preload, which only a sandbox's main process loads.

**Fix.** `burst.pth` loads the change to uvicorn in every Python process that has `BURST_PORT`. All ten requests then commit.

**Cost.** Each Python subprocess of a server imports three small modules of the bootstrap, and `re` and `typing` with them. One that is started without that variable, or with `-S`, is unchanged.

**Test.** `TestServerFrameworksRunUnchanged` with `--workers 2` fails without the fix.
