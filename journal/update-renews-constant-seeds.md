# An update of a Python version from 18cb0f2 renews its constant seeds

Open; no fix was attempted, for lack of time. Found by an independent tester (a model) of the sandbox. A regression of b40b702.

**Symptom.** After a settings-only `burst update` of a version that 18cb0f2 deployed, `default_rng(42)` differs in every copy:
35 of 39 constant seeds changed. The update's report warns. A new deploy avoids it.

**Cause.** An update keeps the package's old bootstrap, which relied on a second initialization to recognize constant seeds.
A fix would refuse the update and ask for a new deploy.

**Test.** `TestUpdateKeepsTheConstantSeedsOfAnEarlierBootstrap` is the expected failure. It imitates the old bootstrap's request.
`TestHostRenewsTheGeneratorsOfABootstrapThatSendsDigests` shows the host's present answer to such a bootstrap.
