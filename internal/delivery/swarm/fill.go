package swarm

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/membership"
)

const (
	fillConcurrency = 4
	// A fetch counts as queued for the time by which it exceeds the fastest plus queueingAllowance, which
	// covers the further hops of a chunk that the parent lacks. The filler then pauses for backoffFactor
	// times that long, at most maxFillPause.
	queueingAllowance = 15 * time.Millisecond
	backoffFactor     = 8
	maxFillPause      = 250 * time.Millisecond
	// yieldPause is the least pause while this host receives a working set.
	yieldPause = 20 * time.Millisecond
)

// FillRoots fetches those of hashes that this host is its cell's root for, so that a fault on any host
// of the cell takes one round trip. It slows down when its replies are delayed, which also reveals a
// bottleneck that the link's pacing cannot see, such as a rack's uplink.
func (n *Node) FillRoots(ctx context.Context, version chunk.Hash, hashes []chunk.Hash) error {
	share := slices.DeleteFunc(slices.Clone(hashes), func(hash chunk.Hash) bool { return !n.isCellRoot(hash) })
	group, ctx := errgroup.WithContext(ctx)
	for part := range slices.Chunk(share, len(share)/fillConcurrency+1) {
		group.Go(func() error { return n.fillChunks(ctx, version, part) })
	}
	return group.Wait()
}

func (n *Node) isCellRoot(hash chunk.Hash) bool {
	return n.fetcher.getTopology().plan.GetStripe(hash).Root == n.fetcher.self
}

func (n *Node) fillChunks(ctx context.Context, version chunk.Hash, hashes []chunk.Hash) error {
	fastest := time.Duration(math.MaxInt64)
	for _, hash := range hashes {
		if n.cache.Has(hash) {
			continue
		}
		startTime := time.Now()
		if _, err := n.getChunk(ctx, version, hash, treeBulkMode); err != nil {
			return err
		}
		latency := time.Since(startTime)
		fastest = min(fastest, latency)
		if pause := computeFillPause(latency, fastest, n.subscriptionCount.Load() > 0); pause > 0 && !membership.SleepWithJitter(ctx, pause) {
			return ctx.Err()
		}
	}
	return nil
}

func computeFillPause(latency, fastest time.Duration, isSubscribing bool) time.Duration {
	pause := min(backoffFactor*max(latency-fastest-queueingAllowance, 0), maxFillPause)
	if isSubscribing {
		return max(pause, yieldPause)
	}
	return pause
}
