# A killed node looked alive again

**Found by** a run of the tests on a loaded machine: `Wipe` said "host-0 is running" just after `Kill` had returned.

**Cause.** A process has the state X while its parent reaps it, and only Z counted as exited. `burst cluster` uses the same check.

**Fix.** X counts too. `TestNodeThatHasExitedNeverRunsAgain` polls 200 processes while they are reaped. **Cost:** none.
