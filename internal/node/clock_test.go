package node

import (
	"cmp"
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
	// clusterTime is zero until the store's clock is confirmed.
	clusterTime time.Time
}

func (s skewedStore) GetNodeInfo(context.Context, *wire.Empty) (*wire.NodeInfo, error) {
	if s.skew == nil {
		return &wire.NodeInfo{}, nil
	}
	wallTime := time.Now().Add(*s.skew)
	return &wire.NodeInfo{
		WallTimeUnixNs: wallTime.UnixNano(), ClusterTimeUnixNs: cmp.Or(s.clusterTime, wallTime).UnixNano(), LacksClusterTime: s.clusterTime.IsZero(),
	}, nil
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
	require.Nil(t, sampleStoreClocks(t.Context(), leader, startStores(new(skew), nil, nil), false))

	stores := startStores(new(skew), new(skew), new(time.Duration(0)))
	var clusterClock clock.Clock
	require.Eventually(t, func() bool {
		samples := sampleStoreClocks(t.Context(), leader, stores, false)
		clusterClock.Observe(time.Now(), samples...)
		return len(samples) == len(stores)
	}, time.Minute, time.Millisecond)
	require.InDelta(t, skew, clusterClock.Offset(), float64(time.Minute))
}

func TestStoreThatHasJustStartedNeedsAgreeingClocksOrAConfirmedOne(t *testing.T) {
	const skew = 7 * time.Hour
	right, wrong := skewedStore{skew: new(time.Duration(0))}, skewedStore{skew: new(skew)}
	for name, test := range map[string]struct {
		servers     []skewedStore
		isConfirmed bool
	}{
		"one of three is wrong":         {[]skewedStore{wrong, right, right}, true},
		"one of two is wrong":           {[]skewedStore{wrong, right}, false},
		"one of two has a cluster time": {[]skewedStore{wrong, {skew: wrong.skew, clusterTime: time.Now()}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			var stores []*wire.Store
			for index, server := range test.servers {
				endpoint := transporttest.NewEndpoint(t, fmt.Sprint("store-", index))
				wire.RegisterNodeServer(endpoint, server)
				transporttest.Start(t, endpoint.Serve)
				stores = append(stores, &wire.Store{Address: endpoint.Address()})
			}
			sampler, samples := transporttest.NewEndpoint(t, "sampler"), []clock.Sample(nil)
			require.Eventually(t, func() bool {
				samples = sampleStoreClocks(t.Context(), sampler, stores, true)
				return len(samples) == 1 || len(samples) == len(stores)
			}, time.Minute, time.Millisecond)
			clusterClock := clock.NewUnconfirmed()
			clusterClock.Observe(time.Now(), samples...)
			require.Equal(t, test.isConfirmed, clusterClock.IsConfirmed())
			require.Less(t, clusterClock.Offset().Abs(), skew/2)
		})
	}
}

func TestStoreTakesNoFirstTimeFromTwoOfThreeClocksThatDisagree(t *testing.T) {
	sampler := transporttest.NewEndpoint(t, "sampler")
	startStore := func(name string, skew *time.Duration) *wire.Store {
		endpoint := transporttest.NewEndpoint(t, name)
		wire.RegisterNodeServer(endpoint, skewedStore{skew: skew})
		transporttest.Start(t, endpoint.Serve)
		return &wire.Store{Address: endpoint.Address()}
	}
	right, wrong, missing := startStore("right", new(time.Duration(0))), startStore("wrong", new(50*time.Second)), startStore("missing", nil)
	for _, stores := range [][]*wire.Store{{right, right, missing}, {right, wrong}, {right, right, wrong, missing}} {
		require.Eventually(t, func() bool { return sampleStoreClocks(t.Context(), sampler, stores, true) != nil }, time.Minute, time.Millisecond)
	}
	require.Nil(t, sampleStoreClocks(t.Context(), sampler, []*wire.Store{right, wrong, missing}, true))
}
