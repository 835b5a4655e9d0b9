# One command for each request of Lambda's management API

**Problem.** The handlers read a function, refused or skipped steps, and only then asked for up to two change IDs. An independent tester (a model) showed the results without any fault:
a change of CORS reopened a deleted URL in 160 of 500 rounds, two `CreateAlias` calls both succeeded in 46 of 60, and an update with `Publish` answered 409 with its code live in 15 of 20.

| Option | Result |
| --- | --- |
| Pass the generation that was read | Not built. Aliases, the pause and labels have no generation, and two commits remain. |
| A precondition in the catalog for each operation | Not built. Lambda's rules would become replicated behavior, which only a cluster version can change. |
| Return a saved outcome before the handler runs | Not built. It needs a read before every request, and misses a try that commits between that read and the handler's own. |
| One command, conditional on the revision that was read | Chosen. |

**Design.** A request gets its change ID once its token is checked. Its operation is a function from the state to an edit (settings, routing, labels) and the answer. The catalog applies the
edit only if the revision is unchanged, and saves the answer. Otherwise the change stays open and the gateway plans again; each repeat means that another change has committed, so the loop makes progress.
A refusal travels in the same command, and so yields to the saved answer of an earlier try. The revision is a hash of the sequence and the labels, so no stored field had to be added to a function.
A build is conditional on its base generation as before, and carries its labels in `CommitDeploy`.

A configuration is not saved as an answer, because it contains the environment. The version and its number are, and the rest is read from the immutable snapshot.

**Deleting a URL that does not exist still gets 204.** A 404 would be sent without waiting for the shards, so it could report a URL as gone while an unacknowledged deletion is still on its way to them.

**Cost.** The command needs cluster version 8. Until `burst finalize`, the gateway sends the parts as two changes (`singleparts.go`): refusals are saved and settings are conditional, but aliases can still race
and a repeat is answered from the present state. A request with invalid input now costs two commits.

**Test.** `TestManagementCallsAreLinearizable` sends 320 seeded calls from four clients, with lost responses, parallel tries and late ones. Before the change, about 60 tries got another answer than
the first, and porcupine rejected the histories of both the alias and the URL.
