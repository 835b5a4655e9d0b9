package replication

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/change"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// RemoveStore starts moving all replicas off a store. The store may be shut down once the status shows it as
// removed and the cluster as fully replicated. If it fails before that, restarted replicas wait for it as before.
func RemoveStore(ctx context.Context, routes *router.Router, name string) error {
	return requestRemoval(ctx, routes, &wire.RemoveStoreRequest{Name: name})
}

// RemoveLostStore is RemoveStore for a store that an operator gives up while it is down. Unless it returns at
// once, replicas stop waiting for its answers.
func RemoveLostStore(ctx context.Context, routes *router.Router, name string) error {
	return requestRemoval(ctx, routes, &wire.RemoveStoreRequest{Name: name, IsLost: true})
}

func requestRemoval(ctx context.Context, routes *router.Router, request *wire.RemoveStoreRequest) error {
	_, err := router.CallMethod(ctx, routes, router.DirectoryGroup, wire.NewStoreAdminClient, wire.StoreAdminClient.RemoveStore, request)
	return err
}

// adminService implements wire.StoreAdminServer.
type adminService struct {
	wire.UnimplementedStoreAdminServer
	node *Node
}

// GetStatus first waits until each peer has answered a later heartbeat or has timed out, so that it
// never reports a store as live that had failed before the call.
func (s *adminService) GetStatus(ctx context.Context, _ *wire.Empty) (*wire.StoreClusterStatus, error) {
	if err := s.node.getBootstrapRefusal(); err != nil {
		return nil, err
	}
	startTick := -1
	for {
		var result *wire.StoreClusterStatus
		err := s.node.callEngine(func(e *engine) error {
			if startTick < 0 {
				startTick = e.tickCount
			}
			if e.havePeersAcknowledged(startTick + 1) {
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
		if !clock.Sleep(ctx, tickInterval/2) {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

func (s *adminService) RemoveStore(ctx context.Context, request *wire.RemoveStoreRequest) (*wire.Empty, error) {
	return s.changeDirectory(ctx, func(e *engine) (*Proposal, error) {
		return e.submitRemoval(request.Name, change.GetID(ctx), request.IsLost)
	})
}

var errDirectoryChanged = status.Error(codes.Unavailable, "the store directory changed concurrently")

// changeDirectory runs submit on the event loop, and waits for its proposal unless that is nil.
func (s *adminService) changeDirectory(ctx context.Context, submit func(*engine) (*Proposal, error)) (*wire.Empty, error) {
	var proposal *Proposal
	err := s.node.callEngine(func(e *engine) (err error) {
		proposal, err = submit(e)
		return err
	})
	if err != nil || proposal == nil {
		return &wire.Empty{}, err
	}
	isAccepted, err := proposal.Wait(ctx)
	if err == nil && isAccepted == false {
		err = errDirectoryChanged
	}
	return &wire.Empty{}, err
}

func (s *adminService) ExportGroup(request *wire.ExportGroupRequest, stream wire.StoreAdmin_ExportGroupServer) error {
	if request.Hello != nil {
		if _, err := s.node.peers.admit(request.Hello); err != nil {
			return err
		}
	}
	var group *Group
	var r *replica
	err := s.node.callEngine(func(e *engine) error {
		switch r = e.replicas[request.Group]; {
		case r == nil:
			return status.Errorf(codes.NotFound, "group %d does not exist", request.Group)
		case request.Hello != nil:
		case !r.isServing():
			return router.NotLeaderError(request.Group)
		default:
			group = r.leadership.group
		}
		return nil
	})
	if err == nil && group != nil {
		err = group.ConfirmLeader(stream.Context())
	}
	if err != nil {
		return err
	}
	e := r.engine
	return e.db.runWhileOpen(func() error {
		byteCount := e.estimateStateBytes(request.Group)
		if request.MaxBytes != nil && byteCount > *request.MaxBytes {
			return errNoSpace
		}
		// A backup has no sender, and the ID of the empty name is that of no replica.
		return r.exportToStore(getStoreID(request.Hello.GetSender().GetName()), func(part *wire.SnapshotPart) error {
			if part.Header != nil && request.MaxBytes != nil {
				part.Header.ByteCount = byteCount
			}
			pieces := []*wire.SnapshotPart{part}
			if request.AcceptsSplitRecords {
				pieces = splitPart(part)
			}
			for _, piece := range pieces {
				if err := e.sendPart(stream.Context(), piece, stream.Send); err != nil {
					return err
				}
			}
			return nil
		})
	})
}
