package swarm

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// DefaultStoreAheadMbit applies while a host has work. It is a tenth of a 1 Gbit/s link, and stores 750 MB a minute.
	DefaultStoreAheadMbit = 100
	// idleDelay is the time without a running sandbox after which the default does not apply. Other hosts' faults do not
	// count, because each host that stores a version reads its manifest that way.
	idleDelay = time.Second
	// fillRoundCount chunks are grouped by owner at a time, which makes one large message for each host of a cell.
	fillRoundCount = 2048
	// Storing ahead waits for the slowest owner after every maxUnpinnedCount chunks, to pin them.
	maxUnpinnedCount = 4 * fillRoundCount
	// A larger share is divided evenly into batches of at least fillBatchCount.
	fillBatchCount = 40
	// estimatedChunkBytes is charged to the pacer until a chunk has arrived.
	estimatedChunkBytes = 8 << 10
	// spareUtilization leaves enough idle time for a fault to find a free processor on each of its hops. Storing ahead
	// leaves more, which a store needs to commit within the decision deadline.
	spareUtilization = 0.75
	aheadUtilization = 0.5
)

// Priority says what a fill may take. Below FillNow, it goes after faults and subscriptions on each link.
type Priority int

const (
	// fillAhead is for a version without demand. It stays within the store-ahead budget, and waits for other fills.
	fillAhead Priority = iota
	// fillUrgent is for a copy that replaces a lost one. It takes the store-ahead budget, however busy the processors are.
	fillUrgent
	// FillSpare takes the CPU time that nothing else uses. Taking more saves some faults and slows the others by
	// as much; see journal/fills-yield.md.
	FillSpare
	// FillNow is for a version on which handlers keep faulting. It takes the whole link, in turn with subscriptions.
	FillNow
)

var exchangePriorities = [...]exchange.Priority{
	fillAhead: exchange.PriorityBackground, fillUrgent: exchange.PriorityFill, FillSpare: exchange.PriorityFill, FillNow: exchange.PriorityAwaited,
}

// fillSet holds what a node's fills share.
type fillSet struct {
	config                              Config
	sparePacer, aheadPacer, urgentPacer pacer
	// faultTimeNs is when another host last sent a fault.
	faultTimeNs atomic.Int64
	// sandboxTimeNs is when a fill last saw a running sandbox.
	sandboxTimeNs atomic.Int64
	// demandedCount is the number of running fills above fillUrgent.
	demandedCount atomic.Int32
}

func newFillSet(config Config) *fillSet {
	return &fillSet{
		config:      config,
		sparePacer:  pacer{targetUtilization: spareUtilization, idleRate: idleFillRate},
		aheadPacer:  pacer{targetUtilization: aheadUtilization, idleRate: idleAheadRate},
		urgentPacer: pacer{targetUtilization: aheadUtilization, idleRate: idleAheadRate, minRate: getStoreAheadRate(config)},
	}
}

func getStoreAheadRate(config Config) float64 {
	return float64(cmp.Or(config.StoreAheadBitsPerSecond, DefaultStoreAheadMbit*1e6)) / 8
}

// getMaxRate returns the limit of a fill in bytes per second, besides the link and the processors.
func (s *fillSet) getMaxRate(priority Priority, now time.Time) float64 {
	if s.config.HasRunningSandbox != nil && s.config.HasRunningSandbox() {
		s.sandboxTimeNs.Store(now.UnixNano())
	}
	isIdle := now.Sub(time.Unix(0, s.sandboxTimeNs.Load())) > idleDelay
	if priority > fillUrgent || isIdle && s.config.StoreAheadBitsPerSecond == 0 {
		return math.MaxFloat64
	}
	return getStoreAheadRate(s.config)
}

func (s *fillSet) observeFault() { s.faultTimeNs.Store(time.Now().UnixNano()) }

// isIdle reports that the host has no work that a fill could delay: neither its own handlers, nor the faults of other hosts.
func (s *fillSet) isIdle() bool {
	return s.config.HasRunningSandbox != nil && !s.config.HasRunningSandbox() && time.Since(time.Unix(0, s.faultTimeNs.Load())) > paceInterval
}

// measureUtilization is zero on an idle host, whose fills other programs on its machine could otherwise stop for good.
func (s *fillSet) measureUtilization() float64 {
	if s.config.MeasureUtilization == nil || s.isIdle() {
		return 0
	}
	return s.config.MeasureUtilization()
}

func (s *fillSet) getPacer(priority Priority) *pacer {
	switch priority {
	case fillAhead:
		return &s.aheadPacer
	case fillUrgent:
		return &s.urgentPacer
	default:
		return &s.sparePacer
	}
}

// waitForTurn returns when a fill may request a batch, or ctx has ended.
func (s *fillSet) waitForTurn(ctx context.Context, priority Priority) {
	for priority != FillNow && ctx.Err() == nil {
		delay := paceInterval
		if priority != fillAhead || s.demandedCount.Load() == 0 {
			now := time.Now()
			delay = s.getPacer(priority).getDelay(now, s.measureUtilization(), s.getMaxRate(priority, now))
		}
		if delay == 0 {
			return
		}
		time.Sleep(delay)
	}
}

// Fill brings chunks to the cache, in about the given order. Origin reads are counted for version.
func (n *Node) Fill(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, priority Priority) error {
	return n.fillFrom(ctx, version, hashes, priority, "")
}

// fillFrom first asks the host at holderAddress, if that is set, for its own copies.
func (n *Node) fillFrom(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, priority Priority, holderAddress string) error {
	hashes = slices.DeleteFunc(slices.Clone(hashes), n.cache.Has)
	if priority > fillUrgent {
		n.fills.demandedCount.Add(1)
		defer n.fills.demandedCount.Add(-1)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	fillPacer, pendingCount := n.fills.getPacer(priority), semaphore.NewWeighted(fillRoundCount)
	joining := waiter{
		level: tree.LocalLevel, mode: mode{isBulk: true, priority: exchangePriorities[priority], isWhole: true, flow: n.subscriptionCount.Add(1)},
		isPending: func() bool { return ctx.Err() == nil },
		finish: func(reply *wire.ChunkReply, err error) {
			if err != nil {
				cancel(err)
			}
			fillPacer.observeReply(len(reply.GetStored())-estimatedChunkBytes, reply.GetUtilization())
			pendingCount.Release(1)
		},
	}
	for start := 0; start < len(hashes) && ctx.Err() == nil; start += fillRoundCount {
		for _, batch := range n.listBatches(hashes, start, min(start+fillRoundCount, len(hashes))) {
			for priority == fillAhead && n.cache.IsDiskBehind() && clock.Sleep(ctx, paceInterval) {
			}
			n.fills.waitForTurn(ctx, priority)
			if n.cache.WaitForRoom(ctx) != nil || pendingCount.Acquire(ctx, int64(len(batch))) != nil {
				break
			}
			fillPacer.charge(len(batch) * estimatedChunkBytes)
			for _, index := range batch {
				if holderAddress != "" {
					holder := tree.Source{Address: holderAddress, Level: tree.OriginLevel}
					joining.route = append([]tree.Source{holder}, n.fetcher.getTopology().plan.GetStripe(hashes[index]).TreeRoute...)
				}
				if !n.fetcher.join(version, hashes[index], joining) {
					joining.finish(nil, nil)
				}
			}
			n.fetcher.flush()
		}
	}
	if pendingCount.Acquire(ctx, fillRoundCount) != nil {
		return fmt.Errorf("fill chunks of version %s: %w", version, context.Cause(ctx))
	}
	return nil
}

// StoreAhead pins chunks in the cache, in about the given order, and fetches those that are missing within the
// store-ahead budget. It stops with cache.ErrFull. holderAddress, if set, is a host that probably has them, and that a
// search from another cell would not find.
func (n *Node) StoreAhead(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, holderAddress string) error {
	return n.storeVersion(ctx, version, hashes, fillAhead, holderAddress)
}

// StoreUrgently is StoreAhead at the whole budget, whatever else the host does. It returns when the chunks are on the disk.
func (n *Node) StoreUrgently(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, holderAddress string) error {
	if err := n.storeVersion(ctx, version, hashes, fillUrgent, holderAddress); err != nil {
		return err
	}
	return n.cache.WaitUntilWritten(ctx, hashes)
}

func (n *Node) storeVersion(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, priority Priority, holderAddress string) error {
	// A round is not pinned until it has arrived, so it must fit beside the pinned chunks.
	unpinnedBytes := n.cache.GetCapacityBytes() - n.cache.GetPinCapacityBytes()
	for round := range slices.Chunk(hashes, int(min(unpinnedBytes/chunk.Size+1, maxUnpinnedCount))) {
		// Listing and pinning a chunk costs about as much as receiving its hash.
		n.fills.getPacer(priority).charge(len(round) * chunk.HashSize)
		n.fills.waitForTurn(ctx, priority)
		missing, err := n.cache.Pin(round)
		if err == nil {
			err = n.fillFrom(ctx, version, missing, priority, holderAddress)
		}
		if err == nil {
			missing, err = n.cache.Pin(missing)
		}
		if err != nil {
			return err
		}
		if len(missing) > 0 {
			return fmt.Errorf("the cache did not keep %d chunks of version %s", len(missing), version)
		}
	}
	return nil
}

// listBatches divides the indexes from start until end by owner. The order is random, so that hosts which fill
// one version together do not all ask one owner.
func (n *Node) listBatches(hashes []chunk.Hash, start, end int) (batches [][]int) {
	for _, share := range n.groupBySource(hashes, nil, start, end) {
		batches = slices.AppendSeq(batches, slices.Chunk(share, len(share)/max(len(share)/fillBatchCount, 1)+1))
	}
	rand.Shuffle(len(batches), func(a, b int) { batches[a], batches[b] = batches[b], batches[a] })
	return batches
}
