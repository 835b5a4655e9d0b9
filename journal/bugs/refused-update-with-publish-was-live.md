# An update with `Publish` answered 409 while its code was live

Found by an independent tester (a model) of the clients. One sequential client of the Go SDK saw it in 15 of 20 updates that followed a publication.

**Cause.** The publication was a second change. The gateway took the build for a delay of that change, and the catalog refused it as possibly overtaken.

**Fix.** `CommitDeploy` carries the labels, and saves the number with the change. At cluster version 7 the second change no longer counts as delayed.

**Test.** `TestManagementRequestIsOneChange`, and `TestRefusedChangeAppliesNoPart`.
