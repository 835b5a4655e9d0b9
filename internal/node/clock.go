package node

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// The interval between clock samples doubles from the first value to the second.
const (
	firstClockInterval = 100 * time.Millisecond
	maxClockInterval   = 10 * time.Second
)

type infoServer struct {
	wire.UnimplementedNodeServer
	node *node
}

func (s infoServer) GetNodeInfo(context.Context, *wire.Empty) (*wire.NodeInfo, error) {
	return &wire.NodeInfo{
		Name: s.node.config.Name, HttpUrl: s.node.httpURL, ClusterTimeUnixNs: s.node.clock.Now().UnixNano(), CertificateExpiryUnix: s.node.endpoint.GetCertificateExpiry().Unix(),
	}, nil
}

// synchronizeClock follows the clock of the catalog's leader. A new leader keeps its own offset, so
// cluster time does not jump at a failover.
func (n *node) synchronizeClock(ctx context.Context) error {
	for interval := firstClockInterval; membership.SleepWithJitter(ctx, interval); interval = min(2*interval, maxClockInterval) {
		// A failed sample leaves the offset as it is.
		_ = n.router.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
			sent := time.Now()
			info, err := wire.NewNodeClient(conn).GetNodeInfo(ctx, &wire.Empty{})
			if err == nil {
				n.clock.Observe(sent, time.Unix(0, info.ClusterTimeUnixNs), time.Now())
			}
			return err
		})
	}
	return nil
}
