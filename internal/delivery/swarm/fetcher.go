package swarm

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/cache"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// reviewInterval is how often all fetches check their sources and their waiters.
	reviewInterval = 500 * time.Millisecond
	// fetchTimeout fails a fetch that has had no working source for this long.
	fetchTimeout = 20 * time.Second
)

// fetcher keeps one fetch in flight for each chunk that is missing from the cache.
//
// Its mutex guards every fetch, and is taken before the locks of the cache and the exchange. Nothing
// blocks while it is held. The requests made under it are sent by unlock.
type fetcher struct {
	self          string
	cache         *cache.Cache
	listStores    func() []*wire.Store
	hosts, stores *exchange.Client
	congestion    exchange.Congestion
	metrics       *metrics

	mu       sync.Mutex
	topology *topology
	fetches  map[chunk.Hash]*fetch
	// reviewTimer is nil while there is no fetch to review.
	reviewTimer *time.Timer
	isClosed    bool
}

// unlock releases the mutex, and sends the requests that were made under it in as few messages as possible.
func (f *fetcher) unlock() {
	f.mu.Unlock()
	f.hosts.Flush()
	f.stores.Flush()
}

// join adds a waiter to the fetch of a chunk, starting it if necessary. It returns false instead if the
// chunk is in the cache. Checking that under the mutex keeps a finished fetch from being repeated.
func (f *fetcher) join(version, hash chunk.Hash, joining waiter) bool {
	f.mu.Lock()
	defer f.unlock()
	return f.joinLocked(version, hash, joining)
}

func (f *fetcher) joinLocked(version, hash chunk.Hash, joining waiter) bool {
	current := f.fetches[hash]
	switch {
	case f.isClosed:
		joining.finish(nil, chunk.ErrSourceClosed)
		return true
	case current == nil && f.cache.Has(hash):
		return false
	case joining.level == tree.OriginLevel && (current == nil || !current.isReadingOrigin()):
		// The origin has named this host as a holder, but the chunk is not on its way from there.
		joining.finish(nil, chunk.ErrNotFound)
		return true
	case joining.level <= tree.TopLevel && f.isOriginUnreachableLocked():
		f.refuseLocked(current, joining)
		return true
	}
	if current == nil {
		current = f.startFetchLocked(version, hash, joining)
	} else if joining.level != tree.OriginLevel {
		current.level = min(current.level, joining.level)
	}
	current.waiters = append(current.waiters, joining)
	for _, open := range current.attempts {
		if current.isBulk && !joining.isBulk {
			open.peer.RepeatAsFault(hash)
		} else if current.isFill && !joining.isFill {
			open.peer.ClearFill(hash)
		}
	}
	current.isBulk, current.isFill = current.isBulk && joining.isBulk, current.isFill && joining.isFill
	f.advanceLocked(current)
	return true
}

func (f *fetcher) startFetchLocked(version, hash chunk.Hash, first waiter) *fetch {
	stripe := f.topology.plan.GetStripe(hash)
	started := &fetch{hash: hash, version: version, level: first.level, mode: first.mode, route: stripe.TreeRoute, workingTime: time.Now()}
	if first.isDirect {
		started.route = stripe.DirectRoute
	}
	if f.reviewTimer == nil {
		f.reviewTimer = time.AfterFunc(reviewInterval, f.reviewFetches)
	}
	f.fetches[hash] = started
	return started
}

// advanceLocked asks the next source unless the fetch has a working one. Earlier requests stay open,
// and the first chunk to arrive ends the fetch.
func (f *fetcher) advanceLocked(current *fetch) {
	now := time.Now()
	if !current.hasWorkingSource(now) && !f.askParentLocked(current, now) {
		f.advanceOriginLocked(current, now)
	}
}

// askParentLocked sends a request to the next usable host of the route, and reports whether there is one.
func (f *fetcher) askParentLocked(current *fetch, now time.Time) bool {
	for len(current.route) > 0 {
		source := current.route[0]
		current.route = current.route[1:]
		if source.Level >= current.level || !f.topology.isMember(source.Address) {
			continue
		}
		peer := f.hosts.GetPeer(source.Address)
		if health, _ := peer.GetHealth(); health == exchange.Healthy && current.send(attempt{peer: peer, level: source.Level, startTime: now}, nil) {
			return true
		}
	}
	return false
}

// HandleReplies implements exchange.Listener.
func (f *fetcher) HandleReplies(peer *exchange.Peer, replies []*wire.ChunkReply) {
	f.metrics.replyMessages.Inc()
	f.mu.Lock()
	defer f.unlock()
	for _, reply := range replies {
		f.handleReplyLocked(peer, chunk.Hash(reply.Hash), reply)
	}
}

func (f *fetcher) handleReplyLocked(peer *exchange.Peer, hash chunk.Hash, reply *wire.ChunkReply) {
	current := f.fetches[hash]
	if current == nil {
		return
	}
	ended, found := current.removeAttempt(peer)
	if reply.Status == wire.ChunkStatus_CHUNK_STATUS_OK {
		f.metrics.addReceivedBytes(ended.isStore, len(reply.Stored))
		f.cache.Put(hash, reply.Stored, f.getCacheClassLocked(current, ended.isStore))
		f.finishLocked(current, reply.Stored, nil)
		return
	}
	if !found {
		return
	}
	peer.Cancel(hash) // The reply may be to an earlier request than the one that just ended.
	if ended.isStore {
		f.handleStoreReplyLocked(current, peer.Address(), reply)
	} else if ended.level == tree.OriginLevel && reply.Status == wire.ChunkStatus_CHUNK_STATUS_MISS {
		current.origin.missedHosts = append(current.origin.missedHosts, peer.Address())
	} else if ended.level == tree.OriginLevel {
		current.origin.unavailableHosts = append(current.origin.unavailableHosts, peer.Address())
	}
	f.advanceLocked(current)
}

// HandleSilence implements exchange.Listener.
func (f *fetcher) HandleSilence(_ *exchange.Peer, hashes []chunk.Hash) {
	f.metrics.silentPeers.Inc()
	f.mu.Lock()
	defer f.unlock()
	for _, hash := range hashes {
		if current := f.fetches[hash]; current != nil {
			f.advanceLocked(current)
		}
	}
}

// HandleRecovery implements exchange.Listener. It withdraws the hedges against a source that was only
// slow. Otherwise the rest of its stripe would also be sent by a root, whose link is already in use.
func (f *fetcher) HandleRecovery(peer *exchange.Peer, hashes []chunk.Hash) {
	f.mu.Lock()
	defer f.unlock()
	now := time.Now()
	for _, hash := range hashes {
		if current := f.fetches[hash]; current != nil {
			current.withdrawHedges(peer, now)
		}
	}
}

// reviewFetches handles the fetcher's timer.
func (f *fetcher) reviewFetches() {
	f.mu.Lock()
	defer f.unlock()
	now := time.Now()
	for _, current := range f.fetches {
		f.reviewFetchLocked(current, now)
	}
	if len(f.fetches) == 0 {
		f.reviewTimer = nil
	} else {
		f.reviewTimer.Reset(reviewInterval)
	}
}

// scheduleRetryLocked reviews a fetch after delay, instead of at any time scheduled before.
func (f *fetcher) scheduleRetryLocked(current *fetch, delay time.Duration) {
	if current.retryTimer != nil {
		current.retryTimer.Reset(delay)
		return
	}
	current.retryTimer = time.AfterFunc(delay, func() {
		f.mu.Lock()
		defer f.unlock()
		if f.fetches[current.hash] == current {
			f.reviewFetchLocked(current, time.Now())
		}
	})
}

func (f *fetcher) reviewFetchLocked(current *fetch, now time.Time) {
	if current.hasWorkingSource(now) {
		current.workingTime = now
	}
	current.waiters = slices.DeleteFunc(current.waiters, func(w waiter) bool { return !w.isPending() })
	// Cancelling a read that the origin may have granted would cost another one.
	isNeeded := len(current.waiters) > 0 || current.origin.hasRefused && current.isReadingOrigin()
	if !isNeeded || now.Sub(current.workingTime) > fetchTimeout {
		f.finishLocked(current, nil, fmt.Errorf("no host or store has answered for %s", fetchTimeout))
		return
	}
	f.advanceLocked(current)
}

func (f *fetcher) finishLocked(current *fetch, stored []byte, err error) {
	delete(f.fetches, current.hash)
	if current.retryTimer != nil {
		current.retryTimer.Stop()
	}
	for _, open := range current.attempts {
		open.peer.Cancel(current.hash)
	}
	for _, finished := range current.waiters {
		finished.finish(stored, err)
	}
}

func (f *fetcher) getTopology() *topology {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.topology
}

func (f *fetcher) setTopology(updated *topology) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.topology = updated
}

func (f *fetcher) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isClosed = true
	for _, current := range f.fetches {
		f.finishLocked(current, nil, chunk.ErrSourceClosed)
	}
	f.hosts.Close()
	f.stores.Close()
}
