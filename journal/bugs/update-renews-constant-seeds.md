# An update of a Python version from 18cb0f2 renewed its constant seeds

Found by an independent tester (a model) of the sandbox. A regression of b40b702.

**Symptom.** After a settings-only `burst update` of a version that 18cb0f2 deployed, `default_rng(42)` differed in every copy:
35 of 39 constant seeds changed. The update's report warned.

**Cause.** An update kept the package's old bootstrap, which relied on a second initialization to recognize constant seeds.
A bootstrap and a host decide together what a copy renews, so every change to one of them could break old packages in this way.

**Fix.** `bundle.Extract` replaces a bundle's bootstrap with the host's own, for Python and Node.js. The host's answer to the old bootstrap is gone,
with its test, `TestHostRenewsTheGeneratorsOfABootstrapThatSendsDigests`.

**Tests.** `TestUpdateKeepsTheConstantSeedsOfAnEarlierBootstrap` imitated the old bootstrap's request. It now repacks a bundle with another bootstrap, as an update does,
and compares its copies with a fresh process. `TestUpdateReplacesAnEarlierNodeBootstrap` covers Node.js.
A developer (a model) later ran both with the product of the commit before, and each fails there.

**Cost.** An update after an upgrade brings the new bootstrap's behavior, including its refusals of shared random state.
