package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// Every store polls the free space of every store. Large results wait while that is below the reserve,
// which is for compactions and for the commits that expire results. New invocations are refused a margin
// earlier, which is for the results of accepted ones. journal/result-space.md has the reasons.
const (
	spacePollInterval = 100 * time.Millisecond
	// spacePollTimeout is how long a silent store delays a poll.
	spacePollTimeout = 250 * time.Millisecond
	// lastSpaceLifetime outlasts a busy store's delay. After it, the others go on without a silent store.
	lastSpaceLifetime = 5 * time.Second

	// The margin is maxMarginBytes, or 1/diskMarginDivisor of a smaller disk.
	maxMarginBytes    = 1 << 30
	diskMarginDivisor = 8
	// One compaction can rewrite all of a database up to wholeCompactionBytes, and
	// 1/compactionDivisor of a larger one, before it deletes its input.
	wholeCompactionBytes = 1 << 30
	compactionDivisor    = 20
)

// spaceVerdict is what the stores' space allows. The zero value allows everything.
type spaceVerdict struct {
	// shortage is the reason to refuse new invocations, or empty.
	shortage string
	// isReserveReached makes large results wait.
	isReserveReached bool
}

func countAvailableDiskBytes(space *wire.StoreSpace) int64 {
	return space.GetFreeBytes() - space.GetReserveBytes() - space.GetMarginBytes()
}

func countAvailableQuotaBytes(space *wire.StoreSpace) int64 {
	return cmp.Or(space.GetQuotaBytes(), math.MaxInt64) - space.GetResultBytes()
}

// evaluateSpace takes the space of each of stores, which is nil for one that did not answer.
func evaluateSpace(stores []*wire.Store, spaces []*wire.StoreSpace) (verdict spaceVerdict) {
	var expectedBytes int64
	for _, space := range spaces {
		expectedBytes += space.GetExpectedBytes()
	}
	for index, space := range spaces {
		switch {
		case space == nil:
		case countAvailableDiskBytes(space) <= expectedBytes:
			verdict.isReserveReached = verdict.isReserveReached || space.FreeBytes < space.ReserveBytes
			verdict.shortage = fmt.Sprintf("the disk of store %s has no room for new results; add space or lower --result-retention", stores[index].Name)
		case countAvailableQuotaBytes(space) <= expectedBytes:
			verdict.shortage = fmt.Sprintf("store %s has reached its --result-quota of %s; raise it or lower --result-retention",
				stores[index].Name, humanize.IBytes(uint64(space.QuotaBytes)))
		}
	}
	return verdict
}

func (s *Service) getSpaceVerdict() spaceVerdict { return *s.spaceVerdict.Load() }

// pollSpace updates the verdict until ctx ends.
func (s *Service) pollSpace(ctx context.Context) {
	for clock.Sleep(ctx, spacePollInterval) {
		stores := s.config.Router.Stores()
		verdict := evaluateSpace(stores, s.querySpaces(ctx, stores))
		if previous := s.spaceVerdict.Swap(&verdict); previous.shortage == "" && verdict.shortage != "" {
			s.shortageLog.Do(func() { s.config.Logger.Warn("refusing new invocations", "reason", verdict.shortage) })
		}
	}
}

// querySpaces returns each store's last answer, or nil after lastSpaceLifetime.
func (s *Service) querySpaces(ctx context.Context, stores []*wire.Store) []*wire.StoreSpace {
	ctx, cancel := context.WithTimeout(ctx, spacePollTimeout)
	defer cancel()
	spaces := make([]*wire.StoreSpace, len(stores))
	var calls sync.WaitGroup
	for index, store := range stores {
		calls.Go(func() {
			client := wire.NewLedgerClient(s.config.Endpoint.Conn(store.Address, transport.ClassControl))
			if space, err := client.GetStoreSpace(ctx, &wire.Empty{}); err == nil {
				s.lastSpaces.Store(store.Name, datedSpace{space, time.Now()})
			}
			if last, found := s.lastSpaces.Load(store.Name); found && time.Since(last.(datedSpace).receivedAt) < lastSpaceLifetime {
				spaces[index] = last.(datedSpace).space
			}
		})
	}
	calls.Wait()
	return spaces
}

type datedSpace struct {
	space      *wire.StoreSpace
	receivedAt time.Time
}

func (s *server) GetStoreSpace(context.Context, *wire.Empty) (*wire.StoreSpace, error) {
	return s.service.measureSpace()
}

func (s *Service) measureSpace() (*wire.StoreSpace, error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(s.config.DataDirectory, &disk); err != nil {
		return nil, fmt.Errorf("read the free space of %q: %w", s.config.DataDirectory, err)
	}
	space := &wire.StoreSpace{FreeBytes: int64(disk.Bavail) * disk.Frsize, QuotaBytes: s.config.ResultQuotaBytes}
	for _, value := range s.shards.Range {
		space.ResultBytes += value.(*shard).ledger.CountResultBytes()
	}
	space.MarginBytes = min(maxMarginBytes, int64(disk.Blocks)*disk.Frsize/diskMarginDivisor)
	// A compaction's input also holds expired results and deleted log entries.
	tableBytes := s.config.CountTableBytes()
	compactionBytes := max(min(tableBytes, wholeCompactionBytes), tableBytes/compactionDivisor)
	space.ReserveBytes = space.MarginBytes + compactionBytes
	for l := range s.listLeaders {
		expectedBytes, _ := askLeader(l.ctx, l, func(reply func(int64)) { reply(l.coordinator.EstimateResultBytes()) }) // zero after the term
		space.ExpectedBytes += expectedBytes
	}
	return space, nil
}
