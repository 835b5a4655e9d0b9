# A cluster that grew from one store forked

**Found by** an independent reviewer (a model) of the durability path. It was a known issue of two releases.

**Symptom.** The first store kept its first `--stores`. After a power loss it started alone with an old or empty disk: 40 of 40 saved results
got 404, and the one result that it then accepted was lost when it rejoined.

**Cause.** That store reads the same bytes and flags as the store of a cluster that never grew, which must serve ([store-evidence.md](../store-evidence.md)).
The only fix is to make the two differ outside the data directory. A warning asked for that, and nothing enforced it.

**Fix.** No member of a larger cluster runs with a `--stores` that lists only itself.

- A sole store admits only the stores that it lists. The status and the waiting store's log name the remedy. With "lists any other store" instead, that
  one could stay outside the cluster, and its empty answer would confirm an old disk.
- A store that lists only itself and learns of others, from its disk or from a caller, exits with the value to use. This covers clusters that have already
  grown, at the restart of their upgrade, and flags that are shortened later.

| Also considered | Why not |
| --- | --- |
| Grow at once, and withhold "fully replicated" until the flags change | The cluster would run for as long as the operator likes with flags that fork. |
| A marker file beside the certificates | That directory may be read-only, and a replaced machine or container gets its flags back but not the file. |
| Admit the others as learners until the restart | The first store would still be the only voter, so the restart would cost the same. |

**Cost.** Growth from one store needs one restart of it, during which the cluster does not answer. An upgrade stops at a first store with old flags, and a wiped store
that lists only itself no longer rejoins until the list is corrected.

**What no rule can cover** is a rollback of the flags together with the disk, as by an image of the whole machine, while all other stores are down. Nodes that list several
stores still refuse such a store, and both histories are kept. The store reads the same disk, flags and packets as a sole store that restarts, and that one must serve.
A rule could tell them apart only with state outside the machine, which a cluster of one store need not have, or by forbidding growth from one store. Growth by backup and restore
would not help either: the old image would still serve its own gateway. 
So this is a limit, and no open bug. Take two histories: in one, a sole store crashes and restarts; in the other, its machine is imaged at that crash, the cluster grows, and the image
is started while every node that saw the growth is silent. Every input of the store and of its gateway is equal, so any rule answers alike in both, and refusing would end
single-store clusters at their first restart. Each piece of evidence that can arrive is used: a node that lists or has seen several stores refuses the store, and the first call of
another store stops it with both histories kept (`TestFirstStoreThatIsRolledBackWithItsFlagsStopsAtTheFirstCall`).

**Tests.** `TestFirstStoreWithOldDiskAndCurrentFlagsLeadsNothingAlone`, with an old and an empty disk, `TestMemberThatListsOnlyItselfDoesNotStart`, and
`TestSimulationOfAFirstStoreThatReturnsAloneWithAnOldDisk`, with 3, 4 and 6 stores. Their operator changes the flags only when the cluster refuses to go on. With both checks
turned off, all three failed, the simulation with a lost write in 6 of 6 seeds.

The reviewer's script could no longer deploy, because its hosts list three stores and so refuse a sole one. A copy whose hosts list only the first store, and that follows the
refusal if there is one, lost 40 of 40 results and the new one before the fix. After it, the first store alone answers 503, and all 40 are equal when the others return.

Tests that grew a cluster without changing the flags now follow the manual. Three that started a member with only itself in the list now expect the refusal, correct the list, and make
their earlier checks. `TestStatusNamesAStoreListThatPermitsAFork` went with its warning.

**A call that overtook the announcement.** That test once got an answer from the rolled-back store. A router kept the route to a store whose stream had ended, and judged the
store only by its next announcement. A waiting call and the new stream shared the connection that was being established, so the call could arrive first. A route now takes
no new call until its store has announced itself again (`TestStoreWhoseStreamHasEndedGetsNoCallBeforeItsAnnouncement`).

**A call on the route of a silent machine.** If the machine goes silent without closing its connections and its image serves within 7 s, a gateway's stream of announcements has not ended yet,
while its other connections are opened again. `TestImageFromBeforeGrowthAnswersNoCallOnARouteOfItsSuccessor` reproduced that with a proxy that passes on no close: the image answered a read of an
invocation, in the route's term, and a gRPC call on the bulk connection. The cause is that the evidence came on one connection and the call went on another. Each call to a leader now says whether its sender knows
several stores, and a store that lists only itself refuses those that do. Earlier releases ignore the field and the metadata, so the protocol's version is unchanged; an image of such a release still has the window.

| Also considered | Why not |
| --- | --- |
| Refuse such a node in the TLS handshake | A joining store and a router must reach a sole store, to report why they do not use it, and to stop it. |
| Withdraw the announcement at each new connection to its address | Bulk and chunk connections open at any time, and each would interrupt the calls. |
