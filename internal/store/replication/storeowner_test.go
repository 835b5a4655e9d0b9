package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/burst-runtime/burst/internal/wire"
)

// openDiskAfterRemoval returns a disk without a name. Its store, "owner", has applied its removal from the groups
// in leftGroupIDs and still has their replicas. The store "drained" has left every group before that.
func openDiskAfterRemoval(t *testing.T, ownerState wire.StoreState, leftGroupIDs []uint32) *database {
	db, err := openDatabase(t.Context(), makeOfflineConfig(vfs.NewMem()))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.close()) })
	directory := makeFirstDirectory([]*wire.Store{{Name: "owner"}, {Name: "store-1"}, {Name: "store-2"}}, 2, 0)
	initializeDatabase(db, directory, "owner", makeEmptyStates(directory))
	findEntry(directory, getStoreID("owner")).State = ownerState
	directory.Entries = append(directory.Entries,
		&wire.StoreEntry{Name: "added", State: wire.StoreState_STORE_STATE_ACTIVE}, &wire.StoreEntry{Name: "drained", State: wire.StoreState_STORE_STATE_REMOVED})
	db.write(pebble.Sync, func(batch *pebble.Batch) {
		for _, groupID := range leftGroupIDs {
			replicas := &wire.ReplicaSet{Index: 1, Voters: []uint64{getStoreID("added"), getStoreID("store-1"), getStoreID("store-2"), getStoreID("owner")}}
			for _, name := range []string{"drained", "owner"} {
				replicas.Index, replicas.Voters = replicas.Index+1, subtract(replicas.Voters, []uint64{getStoreID(name)})
				change := &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(getStoreID(name)), Context: mustMarshal(replicas)}
				writeEntry(batch, groupID, &raftpb.Entry{Index: &replicas.Index, Term: new(uint64(1)), Type: raftpb.EntryConfChange.Enum(), Data: mustMarshal(change)})
			}
			writeMessage(batch, makeGroupKey(kindApplied, groupID), &wire.AppliedState{Index: replicas.Index, Term: 1, Replicas: replicas})
			directory.Placements[groupID].StoreIds = replicas.Voters
		}
		writeMessage(batch, directoryKey, directory)
		mustSucceed(batch.Delete(storeNameKey, nil))
	})
	return db
}

func TestDrainedStoreOfAnEarlierReleaseOwnsTheReplicasThatItHasLeft(t *testing.T) {
	for _, state := range []wire.StoreState{wire.StoreState_STORE_STATE_DRAINING, wire.StoreState_STORE_STATE_REMOVED} {
		db := openDiskAfterRemoval(t, state, listGroupIDs(2))
		require.NoError(t, checkStoreName(db, "owner", "/data"))
		require.ErrorContains(t, checkStoreName(db, "renamed", "/data"), "holds the data of")
		require.ErrorContains(t, checkStoreName(db, "drained", "/data"), "holds the data of")
	}
}

func TestActiveStoreOfAnEarlierReleaseOwnsAReplicaThatItHasLeft(t *testing.T) {
	db := openDiskAfterRemoval(t, wire.StoreState_STORE_STATE_ACTIVE, []uint32{1})
	require.Equal(t, []string{"owner", "store-1", "store-2"}, listPossibleOwners(db))
}

func TestDiskOfAnEarlierReleaseKeepsItsOwnerAfterReceivingAGroupUnderAWrongName(t *testing.T) {
	const groupID = 1
	db := openDiskAfterRemoval(t, wire.StoreState_STORE_STATE_ACTIVE, []uint32{groupID})
	require.NoError(t, checkStoreName(db, "store-1", "/data"))
	db.write(pebble.Sync, func(batch *pebble.Batch) { // The group's leader sends store-1 a snapshot.
		writeFirstState(batch, groupID, readDirectory(db).Placements[groupID], &wire.AppliedState{Index: 10, Term: 2})
	})
	require.NoError(t, checkStoreName(db, "owner", "/data"))
	require.ErrorContains(t, checkStoreName(db, "added", "/data"), "holds the data of")
}
