package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// catalogTimeout outlasts a leader election and a write to every shard.
	catalogTimeout = 30 * time.Second
	// catalogProbeTimeout outlasts an election on a busy machine.
	catalogProbeTimeout = 4 * time.Second
	// shardTimeout covers an election.
	shardTimeout = 10 * time.Second
)

var errNoStore = errors.New("the gateway has not reached a store yet")

// changeErrorStatuses has the codes that are refusals only when the catalog returns them: those of a change's token, and a saved 412.
var changeErrorStatuses = map[codes.Code]int{
	codes.Unauthenticated: http.StatusUnauthorized, codes.PermissionDenied: http.StatusForbidden, codes.OutOfRange: http.StatusPreconditionFailed,
}

// catalogConn takes the unary calls of a gRPC client to the catalog's leader, and repeats them after a failover.
type catalogConn struct {
	grpc.ClientConnInterface // nil, because there are no streams
	stores                   *router.Router
}

// Invoke first probes the leader, so that a gateway that is cut off fails early and its client tries another.
func (c catalogConn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	probeCtx, cancel := context.WithTimeout(ctx, catalogProbeTimeout)
	defer cancel()
	if _, err := router.CallMethod(probeCtx, c.stores, router.CatalogGroup, wire.NewNodeClient, wire.NodeClient.GetNodeInfo, &wire.Empty{}); err != nil {
		return fmt.Errorf("reach the catalog's leader: %w", err)
	}
	ctx, cancel = context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	err := c.stores.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		return conn.Invoke(ctx, method, request, response, options...)
	})
	if httpStatus, isListed := changeErrorStatuses[status.Code(err)]; isListed {
		return problem.New(httpStatus, "%s", status.Convert(err).Message())
	}
	return err
}

// shardConn is catalogConn for a shard's large responses, which it paces.
type shardConn struct {
	grpc.ClientConnInterface
	stores *router.Router
	shard  uint32
}

func (g *Gateway) newShardClient(shard uint32) wire.LedgerClient {
	return wire.NewLedgerClient(shardConn{stores: g.Router, shard: shard})
}

func (c shardConn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	return c.stores.CallBulk(ctx, c.shard, func(ctx context.Context, conn grpc.ClientConnInterface) (byteCount int, err error) {
		err = conn.Invoke(ctx, method, request, response, options...)
		return proto.Size(response.(proto.Message)), err
	})
}
