# Two slow stores kept their groups, and a gateway blamed the store for its own pause

**Found by** a model, while tracing a sale's 503s. [The measurements](../slow-machines.md) have every figure.

**Two slow stores.** With two of three stores paused for 30% of the time, 16% of first tries got 503, and no group moved. A transfer needed two much faster stores. The healthy store also counted its peers' pauses as the delay of its own links.
A loaded store now hands over to any faster voter, and a peer's pauses are subtracted from its link. `TestLoadedStoreHandsOverToTheFastestVoter` and `TestPausesOfPeersDoNotCountAgainstAStore` show it.

**Groups that returned too soon.** A store that kept falling silent got its groups back after 2 s each time. The wait now doubles with each relapse (`TestHoldDownDoublesWithEachRelapse`).

**The gateway's pause.** After a pause, a request's timer fired before the reply in the socket had been read, so an accepted invocation got 503: 77 of 3,558 with one paused gateway, and 22 and 2 in two runs after the fix.
`TestDeadlineIsExtendedOnlyForALikelyReply` shows it.

**Transfers.** A request gave up on finding a leader after 17 ms, which is about what a transfer takes between machines (`TestRequestOutlastsALeadershipTransfer`).
