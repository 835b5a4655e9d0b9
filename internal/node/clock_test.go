package node

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// skewedStore has a wall clock that is ahead by skew. With a nil skew it is of the previous release.
type skewedStore struct {
	wire.UnimplementedNodeServer
	skew *time.Duration
}

func (s skewedStore) GetNodeInfo(context.Context, *wire.Empty) (*wire.NodeInfo, error) {
	if s.skew == nil {
		return &wire.NodeInfo{}, nil
	}
	return &wire.NodeInfo{WallTimeUnixNs: time.Now().Add(*s.skew).UnixNano()}, nil
}

func TestClusterTimeFollowsMostOfTheStores(t *testing.T) {
	const skew = 7 * time.Hour
	leader := transporttest.NewEndpoint(t, "leader")
	startStores := func(skews ...*time.Duration) (stores []*wire.Store) {
		for index, skew := range skews {
			endpoint := transporttest.NewEndpoint(t, fmt.Sprint("store-", index))
			wire.RegisterNodeServer(endpoint, skewedStore{skew: skew})
			transporttest.Start(t, endpoint.Serve)
			stores = append(stores, &wire.Store{Address: endpoint.Address()})
		}
		return stores
	}
	require.Nil(t, sampleStoreClocks(t.Context(), leader, startStores(new(skew), nil, nil)))

	stores := startStores(new(skew), new(skew), new(time.Duration(0)))
	var clusterClock clock.Clock
	require.Eventually(t, func() bool {
		samples := sampleStoreClocks(t.Context(), leader, stores)
		clusterClock.Observe(time.Now(), samples...)
		return len(samples) == len(stores)
	}, time.Minute, time.Millisecond)
	require.InDelta(t, skew, clusterClock.Offset(), float64(time.Minute))
}
