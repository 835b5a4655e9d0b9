# A removed `Cors` was still reported, and tags passed their limit

**Found by** an independent tester (a model), as two leads.

- OpenTofu removes a `cors` block by sending `{}`. The gateway reported that object back, so every plan showed a change. It now reports no `Cors`.
- `TagResource` counted only the tags of its own request against the 50. It now counts the function's in the same edit. A function that has more keeps them, and can change their values.

An alias's URL without `Cors` still reports the function's, because it does allow those origins. Give both URLs the same block.

**Test.** Two cases of `TestManagementRequestIsOneChange`.
