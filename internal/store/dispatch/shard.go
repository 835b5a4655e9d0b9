package dispatch

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/dispatch/bytebudget"
	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// A leader advances the ledger's time ticksPerRetention times in each retention time, and at least
// every maxTickInterval. A change of leader delays expiry by up to one interval.
const (
	ticksPerRetention = 16
	maxTickInterval   = time.Minute
)

// shard is one replica's replication.StateMachine.
type shard struct {
	service *Service
	groupID uint32
	ledger  *ledger.Ledger
}

func (s *shard) Load(state kv.Reader) error {
	return s.ledger.Load(state)
}

// Apply returns a ledger.Outcome, or a kv.UnknownCommand.
func (s *shard) Apply(state kv.ReadWriter, encoded []byte) any {
	command, err := ledger.DecodeCommand(encoded)
	if err != nil {
		return kv.UnknownCommand{Cause: err}
	}
	return s.ledger.Apply(state, command)
}

func (s *shard) Lead(ctx context.Context, group *replication.Group, term uint64) {
	l := &leader{shard: s, ctx: ctx, group: group, term: term, reservations: map[*bytebudget.Reservation]struct{}{}}
	if !l.syncAfterLoss() {
		return
	}
	l.fence = fence.NewShard(l)
	l.post(func() {
		l.coordinator = coordinator.New(coordinator.Config{
			Shard:       s.groupID,
			Term:        term,
			Ledger:      s.ledger,
			Environment: l,
			Metrics:     s.service.coordinatorMetrics,
			MaxAttempts: uint32(s.service.config.MaxAttempts),
		})
		s.service.leaders.Store(s.groupID, l)
		s.service.hasNewLeader = true
	})
	l.advanceTime()
	s.service.loop.post(func() {
		s.service.leaders.Delete(s.groupID)
		l.endTerm()
	})
}

// GetResultRetention returns the longest retention of any store.
func (l *leader) GetResultRetention() time.Duration {
	return max(l.service.config.ResultRetention, l.group.GetResultRetention())
}

// advanceTime reports elapsed time to the ledger until the term ends. Each interval starts after
// the previous command was applied, so a bucket is never credited with time before it was closed.
func (l *leader) advanceTime() {
	for {
		interval := min(l.GetResultRetention()/ticksPerRetention, maxTickInterval)
		if !clock.Sleep(l.ctx, interval) {
			return
		}
		if !l.ledger.HasResults() || !l.HasClusterTime() {
			continue
		}
		expiryAge := max(l.service.config.ResultRetention, l.group.GetExpiryAge())
		advance := &wire.LedgerCommand_AdvanceTime{ElapsedNs: int64(interval), RetentionNs: int64(expiryAge), NowUnixNs: l.service.config.Clock.Now().UnixNano()}
		if err := l.commitCommand(l.ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_AdvanceTime_{AdvanceTime: advance}}); err != nil {
			return
		}
	}
}

// describeBacklog returns a status without totals. It reads the ledger, not the coordinator, which
// may not have heard of the latest acceptance yet.
func (s *shard) describeBacklog() *wire.ShardStatus {
	records := s.ledger.ListRecords()
	status := &wire.ShardStatus{UnfinishedCount: uint64(len(records)), UnfinishedCounts: map[string]uint32{}}
	isListed := map[string]bool{}
	for index, record := range records {
		status.UnfinishedCounts[record.Function]++
		// The wait for a retry, or in the backlog, is no sign of a stuck invocation.
		if dueUnixNs := max(record.ArrivalUnixNs, record.RetryUnixNs, record.PromotionUnixNs); index == 0 || dueUnixNs < status.OldestArrivalUnixNs {
			status.OldestArrivalUnixNs = dueUnixNs
		}
		if manifest := record.Version.GetManifest(); !isListed[string(manifest)] {
			isListed[string(manifest)] = true
			status.ManifestsInUse = append(status.ManifestsInUse, manifest)
		}
	}
	return status
}
