package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestRouterFollowsOneCluster(t *testing.T) {
	endpoint := transporttest.NewEndpoint(t, "client")
	r, err := New(Config{Endpoint: endpoint, Seeds: []string{"a", "b", "c"}})
	require.NoError(t, err)
	announce := func(address string, clusterID, version uint64, terms map[uint32]uint64, otherAddress string) {
		stores := []*wire.Store{{Address: address}, {Address: otherAddress}}
		r.setAnnouncement(address, &wire.LeaderAnnouncement{ClusterId: clusterID, DirectoryVersion: version, ShardCount: 1, Stores: stores, Terms: terms})
	}
	announce("c", 2, 9, nil, "x")
	require.Zero(t, endpoint.GetClusterID(), "a cluster without a leader must not bind the process")
	announce("a", 1, 1, map[uint32]uint64{1: 3}, "b")
	require.EqualValues(t, 1, endpoint.GetClusterID())

	for _, foreignID := range []uint64{2, 0} {
		announce("c", foreignID, 9, map[uint32]uint64{1: 50, 2: 50}, "x")
		route, _ := r.GetRoute(1)
		require.Equal(t, "a", route.Address)
		_, isKnown := r.GetRoute(2)
		require.False(t, isKnown)
		require.Equal(t, "b", r.Stores()[1].Address)
	}
	require.ErrorIs(t, r.checkCluster("c", &wire.LeaderAnnouncement{ClusterId: 2}), errForeignStore)
}
