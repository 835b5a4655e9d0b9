package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/membership"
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

// maxPartialDisagreement bounds the difference between the middle clocks from which a store takes its first cluster time while
// another store is missing. Either of them may be the wrong one.
const maxPartialDisagreement = time.Second

type infoServer struct {
	wire.UnimplementedNodeServer
	node *node
}

func (s infoServer) GetNodeInfo(context.Context, *wire.Empty) (*wire.NodeInfo, error) {
	isConfirmed := s.node.clock.IsConfirmed()
	return &wire.NodeInfo{
		Name: s.node.config.Name, HttpUrl: s.node.httpURL, CertificateExpiryUnix: s.node.endpoint.GetCertificateExpiry().Unix(),
		ClusterTimeUnixNs: s.node.clock.Now().UnixNano(), LacksClusterTime: !isConfirmed, WallTimeUnixNs: time.Now().UnixNano(),
		LacksLease: slices.ContainsFunc(s.node.leases, func(lease *membership.Lease) bool { return !lease.State().Valid }),
	}, nil
}

// synchronizeClock follows the clock of the catalog's leader, which follows the median of the stores' wall clocks. One wrong clock
// therefore expires no queued invocation, and cluster time does not jump at a failover.
func (n *node) synchronizeClock(ctx context.Context) error {
	for interval := firstClockInterval; ctx.Err() == nil; interval = min(2*interval, maxClockInterval) {
		samples := n.sampleClusterTime(ctx)
		n.clock.Observe(time.Now(), samples...)
		if n.isStoreWithoutClusterTime() { // Its queues wait meanwhile.
			interval = firstClockInterval
		}
		select {
		case <-time.After(interval/2 + rand.N(interval)):
		case <-n.clock.Stepped():
			interval = firstClockInterval / 2
		case <-ctx.Done():
		}
	}
	return nil
}

func (n *node) isStoreWithoutClusterTime() bool {
	return n.config.HasRole(api.RoleStore) && !n.clock.IsConfirmed()
}

// sampleClusterTime returns nil if it fails. A store that has just started does not depend on the catalog.
func (n *node) sampleClusterTime(ctx context.Context) []clock.Sample {
	leaderCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	if n.isStoreWithoutClusterTime() {
		defer time.AfterFunc(clockSampleTimeout, cancel).Stop()
	}
	var sent time.Time
	var info *wire.NodeInfo
	err := n.router.Call(leaderCtx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		sent = time.Now()
		info, err = wire.NewNodeClient(conn).GetNodeInfo(ctx, &wire.Empty{})
		return err
	})
	switch isLeader := info.GetName() == n.config.Name; {
	case err == nil && !isLeader && !info.LacksClusterTime:
		return []clock.Sample{buildSample(sent, info.ClusterTimeUnixNs)}
	case isLeader || n.isStoreWithoutClusterTime():
		return sampleStoreClocks(ctx, n.endpoint, n.router.Stores(), !n.clock.IsConfirmed())
	}
	return nil
}

func buildSample(sent time.Time, referenceUnixNs int64) clock.Sample {
	return clock.Sample{Sent: sent, Reference: time.Unix(0, referenceUnixNs), Received: time.Now()}
}

// sampleStoreClocks reads the stores' wall clocks, and returns nil unless most have answered. With acceptsClusterTime, it returns the
// cluster time of the first store that has one instead.
func sampleStoreClocks(ctx context.Context, endpoint *transport.Endpoint, stores []*wire.Store, acceptsClusterTime bool) (samples []clock.Sample) {
	ctx, cancel := context.WithTimeout(ctx, clockSampleTimeout)
	defer cancel()
	type reading struct {
		info                  *wire.NodeInfo
		wallTime, clusterTime clock.Sample
	}
	readings := make(chan reading, len(stores))
	for _, store := range stores {
		go func() {
			sent := time.Now()
			info, _ := wire.NewNodeClient(endpoint.Conn(store.Address, transport.ClassControl)).GetNodeInfo(ctx, &wire.Empty{})
			readings <- reading{info, buildSample(sent, info.GetWallTimeUnixNs()), buildSample(sent, info.GetClusterTimeUnixNs())}
		}()
	}
	for range stores {
		switch next := <-readings; {
		case acceptsClusterTime && next.info.GetClusterTimeUnixNs() != 0 && !next.info.LacksClusterTime:
			return []clock.Sample{next.clusterTime}
		case next.info.GetWallTimeUnixNs() != 0:
			samples = append(samples, next.wallTime)
		}
	}
	if 2*len(samples) <= len(stores) || acceptsClusterTime && len(samples) < len(stores) && clock.MeasureDisagreement(samples) > maxPartialDisagreement {
		return nil
	}
	return samples
}
