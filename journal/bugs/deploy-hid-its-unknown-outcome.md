# A deploy that was live reported only "connection refused"

**Found by** an independent tester (a model), whose sole endpoint went down between the commit and the response.

**Cause.** Deploys and updates have their own loop of tries, which returned the last error as it was. Only the other changes added that they may have taken effect.

**Fix.** Both loops add that notice once a change has an ID and no final answer, also after an interruption. `TestUpdateWithoutAnAnswerMayHaveTakenEffect` covers it, and the tester's script passes.
