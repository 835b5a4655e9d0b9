package swarm

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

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
	// With shardCount mutexes, a fault seldom waits for a bulk goroutine that the kernel has preempted.
	shardCount = 64
)

// fetcher keeps one fetch in flight for each chunk that is missing from the cache.
//
// Methods named Locked need the mutex of the fetch's shard, which is taken before the locks of the cache and
// the exchange. Nothing blocks while it is held. The requests made under it are sent by flush.
type fetcher struct {
	self              string
	cache             *cache.Cache
	listStores        func() []*wire.Store
	listRemovedStores func() []*wire.Store
	hosts, stores     *exchange.Client
	congestion        exchange.Congestion
	metrics           *metrics
	searches          *searchHistory
	searchBudget      searchBudget
	peerLimits        peerLimits
	// lostCopyReport is the first report of every fetch that skips its search.
	lostCopyReport *wire.ReaderReport
	// arrivalTimes maps a version to the result of GetLastArrivalTime.
	arrivalTimes *lru.Cache[chunk.Hash, time.Time]

	topology                    atomic.Pointer[topology]
	shards                      [shardCount]fetchShard
	isReviewScheduled, isClosed atomic.Bool
}

type fetchShard struct {
	mu      sync.Mutex
	fetches map[chunk.Hash]*fetch
}

func (f *fetcher) getShard(hash chunk.Hash) *fetchShard {
	return &f.shards[hash[chunk.HashSize-1]%shardCount]
}

// updateFetch calls update with the mutex of the shard held, if hash has a fetch.
func (f *fetcher) updateFetch(hash chunk.Hash, update func(current *fetch)) {
	shard := f.getShard(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if current := shard.fetches[hash]; current != nil {
		update(current)
	}
}

// updateAllFetches calls update for every fetch, with the mutex of its shard held.
func (f *fetcher) updateAllFetches(update func(current *fetch)) {
	for index := range f.shards {
		shard := &f.shards[index]
		shard.mu.Lock()
		for _, current := range shard.fetches {
			update(current)
		}
		shard.mu.Unlock()
	}
}

// flush sends the queued requests in as few messages as possible.
func (f *fetcher) flush() {
	f.hosts.Flush()
	f.stores.Flush()
}

// join adds a waiter to the fetch of a chunk, starting it if necessary. It returns false instead if the
// chunk is in the cache. Checking that under the mutex keeps a finished fetch from being repeated. The caller flushes.
func (f *fetcher) join(version, hash chunk.Hash, joining waiter) bool {
	shard := f.getShard(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	current := shard.fetches[hash]
	switch {
	case f.isClosed.Load():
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
	current.promote(joining.mode)
	f.advanceLocked(current)
	return true
}

func (f *fetcher) startFetchLocked(version, hash chunk.Hash, first waiter) *fetch {
	started := &fetch{hash: hash, version: version, level: first.level, mode: first.mode, workingTime: time.Now()}
	if started.planRoute(f.getTopology().plan); first.route != nil {
		started.route = first.route
	}
	shard := f.getShard(hash)
	if shard.fetches == nil {
		shard.fetches = map[chunk.Hash]*fetch{}
	}
	shard.fetches[hash] = started
	f.scheduleReview()
	return started
}

// advanceLocked asks the next source unless the fetch has a working one that is not late. Earlier requests stay open,
// and the first chunk to arrive ends the fetch.
func (f *fetcher) advanceLocked(current *fetch) {
	now := time.Now()
	switch {
	case current.hasTimelySource(now), f.askParentLocked(current, now):
	case current.hasWorkingSource(now):
		f.hedgeAtOriginLocked(current, now)
	default:
		f.advanceOriginLocked(current, now)
	}
}

// askParentLocked sends a request to the next usable host of the route, or waits for a connection to it. It reports whether there is one.
func (f *fetcher) askParentLocked(current *fetch, now time.Time) bool {
	for len(current.route) > 0 {
		source, latest := current.route[0], f.getTopology()
		isUsable := source.Level < current.level && latest.isMember(source.Address)
		if isUsable && !f.admitPeerLocked(current, source.Address, now) {
			// The plans of a growing fleet follow each other faster than connections are admitted.
			if current.plan == latest.plan || len(current.attempts) > 0 || source.Level == tree.OriginLevel {
				return true
			}
			current.planRoute(latest.plan)
			continue
		}
		if current.route = current.route[1:]; !isUsable {
			continue
		}
		peer := f.hosts.GetPeer(source.Address)
		// A host that reaches no store has no source but its proxies, however slow they are.
		if current.origin.proxyTime.IsZero() && peer.IsAvoided(now, current.isBulk, current.priority) {
			continue
		}
		if health, _ := peer.GetHealth(); health == exchange.Healthy && current.send(attempt{peer: peer, level: source.Level, startTime: now}, nil) {
			return true
		}
	}
	return false
}

// HandleReplies implements exchange.Listener.
func (f *fetcher) HandleReplies(peer *exchange.Peer, replies []*wire.ChunkReply) {
	f.metrics.replyMessages.Inc()
	var avoided []*exchange.Peer
	for _, reply := range replies {
		f.updateFetch(chunk.Hash(reply.Hash), func(current *fetch) { avoided = append(avoided, f.handleReplyLocked(current, peer, reply)...) })
	}
	for _, late := range avoided {
		f.moveQueuedRequests(late)
	}
	f.flush()
}

// handleReplyLocked returns the hosts that the reply has shown to be slow.
func (f *fetcher) handleReplyLocked(current *fetch, peer *exchange.Peer, reply *wire.ChunkReply) (avoided []*exchange.Peer) {
	hash := current.hash
	ended, found := current.removeAttempt(peer)
	if reply.Status == wire.ChunkStatus_CHUNK_STATUS_OK {
		f.metrics.addReceivedBytes(ended.isStore, len(reply.Stored))
		f.cache.Put(hash, reply.Stored, f.getCacheClassLocked(current, ended.isStore))
		if current.origin.isSearching && !ended.isStore {
			f.searches.recordFound(current.version)
			// After a hedge, the chunk's owner and its backups find what the first of them has just read.
			if current.origin.isBudgeted && !slices.Contains(f.getTopology().plan.ListCellOwners(hash), peer.Address()) {
				f.searchBudget.recordFound()
			}
		}
		f.arrivalTimes.Add(current.version, time.Now())
		avoided = f.recordLostRacesLocked(current, ended)
		f.finishLocked(current, reply, nil)
		return avoided
	}
	if !found {
		return nil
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
	return nil
}

// getCacheClassLocked returns the class of a chunk that has arrived. The host keeps it as its owner also if
// it stood in for the owner, or if the origin now names it as a holder.
func (f *fetcher) getCacheClassLocked(current *fetch, isFromStore bool) cache.Class {
	switch {
	case isFromStore, current.level != tree.LocalLevel, f.getTopology().plan.GetStripe(current.hash).Owner == f.self:
		return cache.ClassOwned
	case current.isWhole:
		return cache.ClassFilled
	default:
		return cache.ClassRead
	}
}

// HandleSilence implements exchange.Listener.
func (f *fetcher) HandleSilence(_ *exchange.Peer, hashes []chunk.Hash) {
	f.metrics.silentPeers.Inc()
	for _, hash := range hashes {
		f.updateFetch(hash, f.advanceLocked)
	}
	f.flush()
}

// scheduleReview ensures that all fetches are reviewed within reviewInterval.
func (f *fetcher) scheduleReview() {
	if f.isReviewScheduled.Swap(true) {
		return
	}
	time.AfterFunc(reviewInterval, func() {
		f.isReviewScheduled.Store(false)
		now := time.Now()
		f.updateAllFetches(func(current *fetch) {
			f.reviewFetchLocked(current, now)
			f.scheduleReview()
		})
		f.flush()
	})
}

// scheduleRetryLocked reviews a fetch after delay, instead of at any time scheduled before.
func (f *fetcher) scheduleRetryLocked(current *fetch, delay time.Duration) {
	if current.retryTimer != nil {
		current.retryTimer.Reset(delay)
		return
	}
	current.retryTimer = time.AfterFunc(delay, func() {
		f.updateFetch(current.hash, func(latest *fetch) { f.reviewFetchLocked(latest, time.Now()) })
		f.flush()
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

func (f *fetcher) finishLocked(current *fetch, reply *wire.ChunkReply, err error) {
	delete(f.getShard(current.hash).fetches, current.hash)
	if current.retryTimer != nil {
		current.retryTimer.Stop()
	}
	for _, open := range current.attempts {
		open.peer.Cancel(current.hash)
	}
	for _, finished := range current.waiters {
		finished.finish(reply, err)
	}
}

func (f *fetcher) getTopology() *topology { return f.topology.Load() }

func (f *fetcher) close() {
	f.isClosed.Store(true)
	f.updateAllFetches(func(current *fetch) { f.finishLocked(current, nil, chunk.ErrSourceClosed) })
	f.hosts.Close()
	f.stores.Close()
}
