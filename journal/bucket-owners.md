# Two clusters on one prefix, and a changed `--origin`

## How it showed

An independent tester (a model) of the durability path started a second cluster on the first one's prefix. Its first collection deleted all
4,943 chunks, and the first stayed healthy. Restarting all stores with another `--origin` hid every version, also with a healthy status.

## Cause

Nothing recorded whose chunks a prefix held, or where a cluster's chunks were.

## Fix

A cluster writes `owners/ID` before its first chunk, and collects only as the sole owner (`origin/bucket_owner.go`). The evidence for a claim
is the data: a cluster with versions may claim a prefix that holds one of them, and one without may claim a prefix that has no owner. That one rule
covers upgrades, restores, replaced stores and a copied bucket. A store also needs a majority of stores with its value before it takes chunks,
and does not start if its data directory shows the other kind of origin.

A later tester (a model) broke the first version of this rule: a trial restore beside a source that still ran the previous release became the
sole owner, because it looked like that cluster's upgrade, and collected the source's newer chunks. `burst restore` now records the owner `unknown`
when it finds chunks without an owner that no restore has put there (`TestRestoreRecordsTheOwnerOfEarlierChunks`).

The same tester gave one store another S3 server with the same bucket name, and it took a third of a deploy's chunks. Comparing endpoints would refuse
a server with several addresses, so each store then wrote an object with its name and needed to find those of a majority
(`TestStoreWithAnotherServerIsReportedAndTakesNoUpload`).

An independent tester (a model) of the operator's tools broke that with the manual's own procedure: copy the prefix, and restart the stores one at a time. A deploy before the last
restart was acknowledged with a third of its chunks at the old location. The copy contained the stores' objects, and a running store never repeated the check.

- A store now asks the others before every batch of an upload, every sweep and every pass of the audit (`origin/bucket_peers.go`). Two processes share a location if one finds an object that the other
  has just written, which no earlier copy can contain.
- A deploy after the copy, while most stores still have the old value, rightly goes to the old location. The stores that have moved copy such chunks from those that have not, once
  they are the majority. That takes seconds, and stops with the last restart; the status then names what is missing, and copying the prefix again repairs it.

`TestMoveOfTheOriginLosesNoUpload` was run without the fix, and failed. Cost: one call to each store for each batch, and an upload needs a majority of the stores to answer.

| Rejected | Why |
| --- | --- |
| A restore takes the prefix over | A trial restore would then delete the live cluster's newer chunks. |
| One sub-prefix for each cluster ID | Every upgrade and restore would copy the bucket. |
| The URL in the catalog | It refuses a renamed endpoint or a copied bucket, and a restore must clear it. |

## Tests

`TestSecondClusterNeitherUsesNorCollectsAPrefix`, `TestRestoredClusterSharesAPrefixAndCollectsOnceItIsAlone`, `TestPrefixOfAnEarlierReleaseIsClaimed`,
`TestPrefixWithoutTheVersionsIsReportedAndTakesNoUpload`, `TestStoreWithAnotherPrefixIsReportedAndTakesNoUpload` and `TestChangedKindOfOriginIsRefused`.
Both cases were rerun and pass.

## Cost

After a restore onto the old prefix, nothing is collected and the status is degraded until an operator deletes the old owner object.
A cluster of an earlier release ignores the owners, so it still needs a prefix of its own.
