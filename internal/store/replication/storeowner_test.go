package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestDrainedStoreOfAnEarlierReleaseOwnsTheReplicasThatItHasLeft(t *testing.T) {
	db, err := openDatabase(t.Context(), makeOfflineConfig(vfs.NewMem()))
	require.NoError(t, err)
	defer func() { require.NoError(t, db.close()) }()
	directory := makeFirstDirectory([]*wire.Store{{Name: "store-0"}, {Name: "store-1"}, {Name: "store-2"}}, 2, 0)
	directory.Entries = append(directory.Entries, &wire.StoreEntry{Name: "drained", State: wire.StoreState_STORE_STATE_DRAINING})
	initializeDatabase(db, directory, "store-0", nil)
	db.write(pebble.Sync, func(batch *pebble.Batch) { mustSucceed(batch.Delete(storeNameKey, nil)) })

	require.NoError(t, checkStoreName(db, "drained", "/data"))
	require.ErrorContains(t, checkStoreName(db, "renamed", "/data"), "holds the data of")
}
