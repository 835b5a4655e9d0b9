package swarm

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/tree"
)

const (
	// maxDirectCount is the most uncached chunks, about 2 MB, that a subscription takes straight from the roots.
	// Its time is mostly round trips, and a tree would draw it through every host on the way from the root.
	maxDirectCount = 96
	// maxSubscribedCount bounds the chunks that one subscription has requested but not delivered.
	maxSubscribedCount = 8192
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
		finish:    func(stored []byte, err error) { arrivals <- arrival{index, stored, err} },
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
		select {
		case arrived := <-arrivals:
			if arrived.err != nil {
				return nil, fmt.Errorf("fetch chunk %s: %w", hash, arrived.err)
			}
			if !fetchMode.isBulk {
				n.metrics.faultSeconds.Observe(time.Since(startTime).Seconds())
			}
			return arrived.stored, nil
		case <-ctx.Done():
			return nil, fmt.Errorf("fetch chunk %s: %w", hash, context.Cause(ctx))
		}
	}
}

// Subscribe fetches a working set, down the striped trees unless it is small. It requests the chunks in
// the given order, and calls deliver on the caller's goroutine, once for each index, in the order of
// arrival. The bytes are verified and must not be modified. A slow deliver does not delay forwarding to
// other hosts.
func (n *Node) Subscribe(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, deliver func(index int, stored []byte)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.subscriptionCount.Add(1)
	defer n.subscriptionCount.Add(-1)
	for start := 0; start < len(hashes); start += maxSubscribedCount {
		batch := hashes[start:min(len(hashes), start+maxSubscribedCount)]
		if err := n.subscribeBatch(ctx, version, batch, func(index int, stored []byte) { deliver(start+index, stored) }); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) subscribeBatch(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, deliver func(index int, stored []byte)) error {
	arrivals := make(chan arrival, len(hashes))
	fetchMode := treeBulkMode
	if len(slices.DeleteFunc(slices.Clone(hashes), n.cache.Has)) <= maxDirectCount {
		fetchMode = directBulkMode
	}
	var cachedIndexes []int
	for index, hash := range hashes {
		if !n.fetcher.join(version, hash, newLocalWaiter(ctx, fetchMode, index, arrivals)) {
			cachedIndexes = append(cachedIndexes, index)
		}
	}
	for _, index := range cachedIndexes {
		stored, err := n.getChunk(ctx, version, hashes[index], fetchMode)
		if err != nil {
			return err
		}
		deliver(index, stored)
	}
	for range len(hashes) - len(cachedIndexes) {
		select {
		case arrived := <-arrivals:
			if arrived.err != nil {
				return fmt.Errorf("fetch chunk %s: %w", hashes[arrived.index], arrived.err)
			}
			deliver(arrived.index, arrived.stored)
		case <-ctx.Done():
			return fmt.Errorf("fetch working set of version %s: %w", version, context.Cause(ctx))
		}
	}
	return nil
}
