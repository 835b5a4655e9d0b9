# A builder that fails

## Problem

The gateway streamed a bundle to one host and kept none of it. It passed over a host that declined before reading, but a
connection that reset after that ended the deploy with 503. The Go client hid this by uploading again, three times at most;
`curl` and other clients got the error. `TestBuildMovesToAnotherHostWhenItsBuilderFails` kills one builder and isolates
another while they initialize the function, and saw a 503 for both the deploy and the update.

## Options

| Option | Verdict |
| --- | --- |
| Leave it to clients | A deploy fails for a fault that the cluster is meant to survive, and a retry uploads everything again. |
| Keep the bundle in memory | 32 running deploys of 1 GB do not fit a gateway. A budget would need a second path for the excess. |
| Send it to two hosts at once | Doubles the link's load and the side effects of initialization in every deploy. |
| Store it in the origin first | Three replicas and a sync, for bytes that are needed for seconds. |
| **Copy it to an unlinked file as it passes** | Chosen. The next builder reads the file and then the rest of the upload. Nothing is synced, a crash leaves nothing, and the copy is no larger than what the deploy is about to store. |

At most two builds start. Initialization has side effects, and an outage of the origin fails every host alike, so trying all
eight candidates would only multiply both. Hosts that decline before reading do not count.

The cost of the copy was not timed. A gateway whose disk is full answers 503, and the client tries the next gateway.

## A related move: the check of `--allow-invoke`

The gateway checked that a scoped token may add a callee before a deploy or update, and not before a rollback. After an
administrator had removed a callee, the token got it back with `burst rollback` (seen on a local cluster, and now in
`TestScopedTokens`). The gateway does not know a rollback's target, so the check moved to the one function in the catalog that
makes a version current. That also makes it atomic with the commit, and its refusal final. A refused deploy now learns so only
after its build.
