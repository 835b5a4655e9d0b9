package swarm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxDirectCount is the most uncached chunks, about 2 MB, that a subscription takes straight from the roots.
	// Its time is mostly round trips, and a tree would draw it through every host on the way from the root.
	maxDirectCount = 96
	// maxSubscribedCount bounds the chunks that one subscription has requested but not delivered. It requests
	// half as many at once, which is a full message for each host of a cell.
	maxSubscribedCount = 2048
	// cachedBatchCount is the number of cached chunks that a subscription reads from the disk at once.
	cachedBatchCount = 32
)

// arrival is the outcome of the fetch for one index of a request.
type arrival struct {
	index  int
	stored []byte
	err    error
}

func newLocalWaiter(ctx context.Context, fetchMode mode, index int, arrivals chan<- arrival) waiter {
	return waiter{
		level:     tree.LocalLevel,
		mode:      fetchMode,
		isPending: func() bool { return ctx.Err() == nil },
		finish:    func(reply *wire.ChunkReply, err error) { arrivals <- arrival{index, reply.GetStored(), err} },
	}
}

// Source returns the fault path for a version: each Get outranks bulk transfers and goes straight to
// the stripe's root. Origin reads are counted for version.
func (n *Node) Source(version chunk.Hash) chunk.Source {
	return faultSource{node: n, version: version}
}

type faultSource struct {
	node    *Node
	version chunk.Hash
}

// Get implements chunk.Source.
func (s faultSource) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	return s.node.getChunk(ctx, s.version, hash, faultMode)
}

func (n *Node) getChunk(ctx context.Context, version, hash chunk.Hash, fetchMode mode) ([]byte, error) {
	for {
		if stored, found := n.cache.Get(hash); found {
			return stored, nil
		}
		startTime := time.Now()
		arrivals := make(chan arrival, 1)
		if !n.fetcher.join(version, hash, newLocalWaiter(ctx, fetchMode, 0, arrivals)) {
			continue
		}
		n.fetcher.flush()
		read := &pendingRead{version, hash, startTime}
		n.pendingReads.Store(read, nil)
		defer n.pendingReads.Delete(read)
		select {
		case arrived := <-arrivals:
			if arrived.err != nil {
				n.lastFailedChunks.Add(version, hash)
				return nil, fmt.Errorf("fetch chunk %s: %w", hash, arrived.err)
			}
			if !fetchMode.isBulk {
				n.metrics.faultSeconds.Observe(time.Since(startTime).Seconds())
			}
			return arrived.stored, nil
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				n.lastFailedChunks.Add(version, hash)
			}
			return nil, fmt.Errorf("fetch chunk %s: %w", hash, context.Cause(ctx))
		}
	}
}

// Subscribe fetches a list of chunks. It requests them in the given order, a bounded number ahead of deliver,
// and takes turns with other subscriptions. It calls deliver on the caller's goroutine, once for each index,
// in the order of arrival. The bytes are verified and must not be modified. A slow deliver does not delay
// forwarding to other hosts.
func (n *Node) Subscribe(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, access chunk.Access, deliver func(index int, stored []byte)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := &subscription{
		node: n, version: version, hashes: hashes, deliver: deliver, arrivals: make(chan arrival, min(len(hashes), maxSubscribedCount)),
		mode: faultMode,
	}
	if access != chunk.AccessBlocking {
		current.mode = mode{isBulk: true, isDirect: n.hasFewUncached(hashes), flow: n.subscriptionCount.Add(1)}
	}
	if access == chunk.AccessShared && !current.mode.isDirect {
		current.routes = n.fetcher.getTopology().plan.ListBalancedRoutes(hashes)
	}
	for current.nextIndex < len(hashes) || current.pendingCount > 0 {
		step := current.receiveChunk
		if current.nextIndex < len(hashes) && current.pendingCount <= maxSubscribedCount/2 {
			step = current.requestChunks
		}
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) hasFewUncached(hashes []chunk.Hash) bool {
	uncachedCount := 0
	return !slices.ContainsFunc(hashes, func(hash chunk.Hash) bool {
		if !n.cache.Has(hash) {
			uncachedCount++
		}
		return uncachedCount > maxDirectCount
	})
}

// subscription is the state of one call of Subscribe.
type subscription struct {
	node     *Node
	version  chunk.Hash
	hashes   []chunk.Hash
	deliver  func(index int, stored []byte)
	mode     mode
	arrivals chan arrival
	// routes is nil unless they differ from those of the stripes.
	routes [][]tree.Source
	// nextIndex is the first index that has not been requested, and pendingCount of those before it are awaited.
	nextIndex, pendingCount int
}

// requestChunks requests as many further chunks as the limit allows, and delivers the cached ones among them.
func (s *subscription) requestChunks(ctx context.Context) error {
	if ctx.Err() != nil {
		return fmt.Errorf("fetch chunks of version %s: %w", s.version, context.Cause(ctx))
	}
	if s.nextIndex > 0 {
		if err := s.node.cache.WaitForRoom(ctx); err != nil {
			return fmt.Errorf("fetch chunks of version %s: %w", s.version, err)
		}
	}
	var cachedIndexes []int
	end := min(len(s.hashes), s.nextIndex+maxSubscribedCount-s.pendingCount)
	for _, share := range s.node.groupBySource(s.hashes, s.routes, s.nextIndex, end) {
		cachedIndexes = append(cachedIndexes, s.joinFetches(ctx, share)...)
	}
	s.nextIndex = end
	slices.Sort(cachedIndexes)
	for indexes := range slices.Chunk(cachedIndexes, cachedBatchCount) {
		if err := s.deliverCached(ctx, indexes); err != nil {
			return err
		}
	}
	return nil
}

// groupBySource divides the indexes from start until end by the first host of their routes, in the order of each
// host's first chunk. Its requests are then queued together, and so share a message whenever the window releases them.
func (n *Node) groupBySource(hashes []chunk.Hash, routes [][]tree.Source, start, end int) (shares [][]int) {
	plan, positions := n.fetcher.getTopology().plan, map[string]int{}
	for index := start; index < end; index++ {
		source := plan.GetStripe(hashes[index]).Owner
		if routes != nil && len(routes[index]) > 0 {
			source = routes[index][0].Address
		}
		position, found := positions[source]
		if !found {
			position, positions[source], shares = len(shares), len(shares), append(shares, nil)
		}
		shares[position] = append(shares[position], index)
	}
	return shares
}

// joinFetches returns the indexes whose chunks are cached.
func (s *subscription) joinFetches(ctx context.Context, indexes []int) []int {
	defer s.node.fetcher.flush()
	cachedIndexes := slices.DeleteFunc(indexes, func(index int) bool {
		joining := newLocalWaiter(ctx, s.mode, index, s.arrivals)
		if s.routes != nil {
			joining.route = s.routes[index]
		}
		return s.node.fetcher.join(s.version, s.hashes[index], joining)
	})
	s.pendingCount += len(indexes) - len(cachedIndexes)
	return cachedIndexes
}

func (s *subscription) deliverCached(ctx context.Context, indexes []int) error {
	for _, index := range indexes {
		s.node.cache.StartRead(s.hashes[index])
	}
	for _, index := range indexes {
		stored, err := s.node.getChunk(ctx, s.version, s.hashes[index], s.mode)
		if err != nil {
			return err
		}
		s.deliver(index, stored)
	}
	return nil
}

func (s *subscription) receiveChunk(ctx context.Context) error {
	select {
	case arrived := <-s.arrivals:
		if arrived.err != nil {
			s.node.lastFailedChunks.Add(s.version, s.hashes[arrived.index])
			return fmt.Errorf("fetch chunk %s: %w", s.hashes[arrived.index], arrived.err)
		}
		s.pendingCount--
		s.deliver(arrived.index, arrived.stored)
		return nil
	case <-ctx.Done():
		return fmt.Errorf("fetch chunks of version %s: %w", s.version, context.Cause(ctx))
	}
}
