package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/store/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// GetStatus returns the state of the stores and groups. It asks all stores and takes the first answer
// in which every group has a leader, or else the best one that arrives within a second of the first.
func GetStatus(ctx context.Context, endpoint *transport.Endpoint, routes *router.Router) (*wire.StoreClusterStatus, error) {
	if err := routes.WaitReady(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		status *wire.StoreClusterStatus
		err    error
	}
	stores := routes.Stores()
	answers := make(chan answer, len(stores))
	for _, store := range stores {
		go func() {
			result, err := wire.NewStoreAdminClient(endpoint.Conn(store.Address, transport.ClassControl)).GetStatus(ctx, &wire.Empty{})
			answers <- answer{result, err}
		}()
	}
	var best *wire.StoreClusterStatus
	var errs []error
	for range stores {
		next := <-answers
		switch {
		case next.err != nil:
			errs = append(errs, next.err)
		case countLedGroups(next.status) == len(next.status.Groups):
			return next.status, nil
		case best == nil:
			best = next.status
			defer time.AfterFunc(time.Second, cancel).Stop()
		case countLedGroups(next.status) > countLedGroups(best):
			best = next.status
		}
	}
	if best == nil {
		return nil, fmt.Errorf("get store status: %w", errors.Join(errs...))
	}
	return best, nil
}

func countLedGroups(cluster *wire.StoreClusterStatus) int {
	count := 0
	for _, group := range cluster.Groups {
		if group.Leader != "" {
			count++
		}
	}
	return count
}

// RemoveStore starts moving all replicas off a store, live or dead. The store may be shut down once
// GetStatus shows it as removed and the cluster as fully replicated.
func RemoveStore(ctx context.Context, routes *router.Router, name string) error {
	return routes.Call(ctx, router.DirectoryGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := wire.NewStoreAdminClient(conn).RemoveStore(ctx, &wire.RemoveStoreRequest{Name: name})
		return err
	})
}

// adminService implements wire.StoreAdminServer.
type adminService struct {
	wire.UnimplementedStoreAdminServer
	node *Node
}

// GetStatus first waits until each peer was heard after the call began or has timed out, so that it
// never reports a store as live that had failed before the call.
func (s *adminService) GetStatus(ctx context.Context, _ *wire.Empty) (*wire.StoreClusterStatus, error) {
	startTick := -1
	for {
		var result *wire.StoreClusterStatus
		err := s.node.callEngine(func(e *engine) error {
			if startTick < 0 {
				startTick = e.tickCount
			}
			if e.hasHeardPeersSince(startTick + 1) {
				result = e.makeStatus()
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if result != nil {
			return result, nil
		}
		if !sleep(ctx, tickInterval/2) {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

func (s *adminService) RemoveStore(ctx context.Context, request *wire.RemoveStoreRequest) (*wire.Empty, error) {
	var proposal *Proposal
	err := s.node.callEngine(func(e *engine) (err error) {
		proposal, err = e.submitRemoval(request.Name)
		return err
	})
	if err != nil {
		return nil, err
	}
	isAccepted, err := proposal.Wait(ctx)
	if err == nil && isAccepted == false {
		err = status.Error(codes.Unavailable, "the store directory changed concurrently")
	}
	return &wire.Empty{}, err
}

func (s *adminService) ExportGroup(request *wire.ExportGroupRequest, stream wire.StoreAdmin_ExportGroupServer) error {
	var group *Group
	err := s.node.callEngine(func(e *engine) error {
		r := e.replicas[request.Group]
		if r == nil {
			return status.Errorf(codes.NotFound, "group %d does not exist", request.Group)
		}
		if r.leadership == nil {
			return router.NotLeaderError(request.Group)
		}
		group = r.leadership.group
		return nil
	})
	if err != nil {
		return err
	}
	if err := group.ConfirmLeader(stream.Context()); err != nil {
		return err
	}
	e := group.replica.engine
	return e.db.use(func() error {
		return exportState(e.db, &wire.SnapshotHeader{Group: request.Group}, func(part *wire.SnapshotPart) error {
			if err := e.config.Endpoint.WaitToSend(stream.Context(), transport.ClassBulk, len(part.Records)); err != nil {
				return err
			}
			return stream.Send(part)
		})
	})
}
