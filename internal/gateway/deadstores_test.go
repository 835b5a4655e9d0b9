package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestReplacedStoreStaysListedAsDown(t *testing.T) {
	s := new(Gateway).newStatusCollector()
	s.replicationViews = []*wire.StoreClusterStatus{{Stores: []*wire.StoreStatus{
		{Entry: &wire.StoreEntry{Name: "replaced", State: wire.StoreState_STORE_STATE_DEAD}},
		{Entry: &wire.StoreEntry{Name: "removed", State: wire.StoreState_STORE_STATE_REMOVED}},
	}}}
	s.addReplication()
	s.addAbsentNodes()
	require.Equal(t, []api.Node{{Name: "replaced", Roles: []string{api.RoleStore}, Down: true}}, s.status.AbsentNodes)
}

func TestStatusNamesAStoreWithAStalledDisk(t *testing.T) {
	s := new(Gateway).newStatusCollector()
	s.replicationViews = []*wire.StoreClusterStatus{{Stores: []*wire.StoreStatus{
		{Entry: &wire.StoreEntry{Name: "store-0"}},
		{Entry: &wire.StoreEntry{Name: "store-1"}, IsDiskStalled: true},
	}}}
	s.addReplication()
	require.Equal(t, []string{"store-1 completes no write, because its disk is stalled or full"}, s.storeWarnings)
}
