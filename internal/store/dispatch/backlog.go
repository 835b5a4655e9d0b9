package dispatch

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file implements coordinator.BacklogEnvironment.

func (l *leader) HasClusterTime() bool { return l.service.config.Clock.IsConfirmed() }

func (l *leader) GetClusterTime() time.Time { return l.service.config.Clock.Now() }

func (l *leader) GetClusterVersion() uint32 { return l.service.config.Endpoint.GetClusterVersion() }

func (l *leader) GetShardCount() int { return l.group.GetShardCount() }

func (l *leader) GetLossTerm() uint64 { return replication.GetLossTerm(l.term) }

func (l *leader) IsOwnKey(key ledger.Key) bool {
	return router.SelectShard(key.Function, key.InvocationID, l.GetShardCount()) == l.groupID
}

// FindBacklogRecord may also return nil after the term, in which no answer is sent any more.
func (l *leader) FindBacklogRecord(key ledger.Key) (record *wire.LedgerRecord) {
	if !l.readState(func(state kv.Reader) { record = l.ledger.FindBacklogRecord(state, key) }) {
		return nil
	}
	return record
}

// ListBacklogItems has a goroutine, because a scan saves the state first, and a new leader's passes the deleted items.
func (l *leader) ListBacklogItems(partition ledger.Partition, after ledger.BacklogItem, maxCount int, done func([]ledger.BacklogItem)) {
	go func() {
		var items []ledger.BacklogItem
		if l.readState(func(state kv.Reader) { items = ledger.ListBacklogItems(state, partition, after, maxCount) }) {
			l.post(func() { done(items) })
		}
	}()
}

func (l *leader) ReserveEventStart(isLate bool) time.Duration {
	return l.service.pacer.reserveStart(isLate, l.Now())
}

func (l *leader) ReserveEventEnding() time.Duration { return l.service.pacer.reserveEnding(l.Now()) }

func (l *leader) ExchangeWatermarks(request *wire.WatermarkRequest, done func(*wire.WatermarkResponse)) {
	go func() {
		var response *wire.WatermarkResponse
		if l.GetClusterVersion() >= clusterversion.V8 {
			response = callShard(l, request.Shard, coordinator.MaxShardWait, wire.LedgerClient.ExchangeWatermarks, request)
		} else {
			response = l.pollWatermarks(request)
		}
		l.post(func() { done(response) })
	}()
}

func (s *server) ExchangeWatermarks(ctx context.Context, request *wire.WatermarkRequest) (*wire.WatermarkResponse, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	if request.SenderShard < 1 || int(request.SenderShard) > l.GetShardCount() {
		return nil, status.Errorf(codes.InvalidArgument, "sender_shard is %d, and the cluster has %d shards", request.SenderShard, l.GetShardCount())
	}
	return askLeader(ctx, l, func(reply func(*wire.WatermarkResponse)) { l.coordinator.ExchangeWatermarks(request, reply) })
}
