package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// The interval between clock samples doubles from the first value to the second.
const (
	firstClockInterval = 100 * time.Millisecond
	maxClockInterval   = 10 * time.Second
)

// clockSampleTimeout bounds the wait for a silent store.
const clockSampleTimeout = time.Second

type infoServer struct {
	wire.UnimplementedNodeServer
	node *node
}

func (s infoServer) GetNodeInfo(context.Context, *wire.Empty) (*wire.NodeInfo, error) {
	return &wire.NodeInfo{
		Name: s.node.config.Name, HttpUrl: s.node.httpURL, ClusterTimeUnixNs: s.node.clock.Now().UnixNano(), CertificateExpiryUnix: s.node.endpoint.GetCertificateExpiry().Unix(),
		WallTimeUnixNs: time.Now().UnixNano(),
	}, nil
}

// synchronizeClock follows the clock of the catalog's leader, which follows the median of the stores' wall clocks. One wrong clock
// therefore expires no queued invocation, and cluster time does not jump at a failover.
func (n *node) synchronizeClock(ctx context.Context) error {
	for interval := firstClockInterval; ctx.Err() == nil; interval = min(2*interval, maxClockInterval) {
		var samples []clock.Sample
		// A failed sample leaves the cluster time as it is.
		_ = n.router.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
			sent := time.Now()
			info, err := wire.NewNodeClient(conn).GetNodeInfo(ctx, &wire.Empty{})
			if err == nil && info.Name == n.config.Name {
				samples = sampleStoreClocks(ctx, n.endpoint, n.router.Stores())
			} else if err == nil {
				samples = []clock.Sample{{Sent: sent, Reference: time.Unix(0, info.ClusterTimeUnixNs), Received: time.Now()}}
			}
			return err
		})
		n.clock.Observe(time.Now(), samples...)
		select {
		case <-time.After(interval/2 + rand.N(interval)):
		case <-n.clock.Stepped():
			interval = firstClockInterval / 2
		case <-ctx.Done():
		}
	}
	return nil
}

// sampleStoreClocks reads the stores' wall clocks. It returns nil unless most have answered.
func sampleStoreClocks(ctx context.Context, endpoint *transport.Endpoint, stores []*wire.Store) []clock.Sample {
	ctx, cancel := context.WithTimeout(ctx, clockSampleTimeout)
	defer cancel()
	samples := make([]clock.Sample, len(stores))
	var calls sync.WaitGroup
	for index, store := range stores {
		calls.Go(func() {
			sent := time.Now()
			if info, _ := wire.NewNodeClient(endpoint.Conn(store.Address, transport.ClassControl)).GetNodeInfo(ctx, &wire.Empty{}); info.GetWallTimeUnixNs() != 0 {
				samples[index] = clock.Sample{Sent: sent, Reference: time.Unix(0, info.WallTimeUnixNs), Received: time.Now()}
			}
		})
	}
	calls.Wait()
	if samples = slices.DeleteFunc(samples, func(sample clock.Sample) bool { return sample.Sent.IsZero() }); 2*len(samples) <= len(stores) {
		return nil
	}
	return samples
}
