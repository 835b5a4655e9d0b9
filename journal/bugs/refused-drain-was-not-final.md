# The refusal to drain a replaced store ignored the change's ID

An independent tester (a model) of the operator's tools found this regression of 3bec389 in 2 of 2 runs: the repeat of a drain that had got 204 got 409 once its store was replaced and another one was down.
The leader refused before it proposed the command, so the saved outcome was never read, and a refusal was never saved.

The refusal now travels in the command, like the catalog's other ones. `TestDrainThatCannotKeepTheDiskOfAReplacedStoreIsRefused` shows the converse case without the fix: a refused change is decided anew at its repeat.

Another tester (a model) found that a repeat could add `disk_lost=true` to a plain drain and declare the disk lost, where the API promises 400. The flag is now part of the change's description, and the same test checks that.
