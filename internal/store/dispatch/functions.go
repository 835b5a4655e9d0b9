package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// The catalog sends each change of a function to the shards once. That holds only within one history of both, so a shard
// also compares its whole table with the catalog's: before it serves after an accepted loss of its own, and whenever the
// catalog has a new leader. See journal/function-table-sync.md.

const (
	maxConcurrentSyncCommits = 64
	// syncTimeout bounds one try. The next one asks only for what is still missing.
	syncTimeout    = 10 * time.Second
	syncRetryDelay = time.Second
)

func (s *server) SetFunction(ctx context.Context, request *wire.SetFunctionRequest) (*wire.Empty, error) {
	if request.Version.GetFunction() == "" {
		return nil, status.Error(codes.InvalidArgument, "set function: the version names no function")
	}
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, l.setFunction(ctx, request)
}

func (l *leader) setFunction(ctx context.Context, entry *wire.SetFunctionRequest) error {
	entry.Shard, entry.ReceivedUnixNs = l.groupID, l.GetClusterTime().UnixNano()
	if _, err := askLeader(ctx, l, func(reply func(struct{})) { l.coordinator.SetFunction(entry, func() { reply(struct{}{}) }) }); err != nil {
		return err
	}
	return l.declareUncappedInvocations(ctx, entry.Version.Function)
}

func (s *server) SyncFunctions(ctx context.Context, request *wire.ShardStatusRequest) (*wire.Empty, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, l.syncFunctions(ctx, l.setFunction)
}

// syncAfterLoss returns once the function table and the fence lack nothing that an accepted loss has taken, or false if the term ends first.
// It precedes the coordinator, so until then the shard answers and starts nothing.
func (l *leader) syncAfterLoss() bool {
	for l.ledger.GetSyncedLossTerm() < replication.GetLossTerm(l.term) {
		ctx, cancel := context.WithTimeout(l.ctx, syncTimeout)
		err := l.syncFunctions(ctx, func(ctx context.Context, entry *wire.SetFunctionRequest) error {
			entry.Shard, entry.ReceivedUnixNs = l.groupID, l.GetClusterTime().UnixNano()
			return l.commitOutsideLoop(ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: entry}})
		})
		cancel()
		// During an upgrade, a catalog of cluster version 7 has no answer. A shard that was founded at that version began with its functions.
		if err == nil || status.Code(err) == codes.Unimplemented {
			break
		}
		l.service.config.Logger.Warn("after an accepted loss, the shard serves once it has the catalog's functions", "shard", l.groupID, "error", err)
		if !clock.Sleep(l.ctx, syncRetryDelay) {
			return false
		}
	}
	return true
}

// syncFunctions passes each entry that differs from the catalog's to commit, concurrently.
func (l *leader) syncFunctions(ctx context.Context, commit func(context.Context, *wire.SetFunctionRequest) error) error {
	err := l.service.config.Router.Call(ctx, router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := wire.NewCatalogClient(conn).ListFunctionDifferences(ctx, &wire.FunctionSequences{Sequences: l.ledger.ListFunctionSequences()})
		var commits errgroup.Group
		commits.SetLimit(maxConcurrentSyncCommits)
		for err == nil {
			var entry *wire.SetFunctionRequest
			if entry, err = stream.Recv(); err == nil {
				commits.Go(func() error { return commit(ctx, entry) })
			}
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return cmp.Or(commits.Wait(), err)
	})
	lossTerm := replication.GetLossTerm(l.term)
	if err != nil || l.ledger.GetSyncedLossTerm() >= lossTerm {
		return err
	}
	if err := l.syncFence(ctx); err != nil || l.service.config.Endpoint.GetClusterVersion() < clusterversion.V8 {
		return err
	}
	mark := &wire.LedgerCommand_MarkFunctionsSynced{LossTerm: lossTerm}
	return l.commitOutsideLoop(ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_MarkFunctionsSynced_{MarkFunctionsSynced: mark}})
}

// syncFence commits the catalog's fence. Without the one that it has lost, the shard could extend an ended lease or a revoked token.
func (l *leader) syncFence(ctx context.Context) error {
	current, err := router.CallMethod(ctx, l.service.config.Router, router.CatalogGroup, wire.NewCatalogClient, wire.CatalogClient.GetFence, &wire.Empty{})
	if err != nil {
		return err
	}
	return l.commitOutsideLoop(ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_RaiseFence{RaiseFence: current}})
}

// commitOutsideLoop is for a command whose outcome no coordinator has to follow.
func (l *leader) commitOutsideLoop(ctx context.Context, command *wire.LedgerCommand) error {
	command.Version = l.service.config.Endpoint.GetClusterVersion()
	encoded, err := proto.Marshal(command)
	if err != nil {
		return fmt.Errorf("encode a command of shard %d: %w", l.groupID, err)
	}
	_, err = l.group.Propose(ctx, encoded)
	return err
}
