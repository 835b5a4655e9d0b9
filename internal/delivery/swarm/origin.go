package swarm

import (
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A search asks firstSearchWidth hosts at once, since each that has the chunk sends it, and four times as
	// many in each further round.
	firstSearchWidth = 2
	// searchSilence is how long a host must be silent, discounted for congestion, before a search ends without it.
	searchSilence = 200 * time.Millisecond
	// searchLifetime is how long a search counts as evidence that no host has the chunk.
	searchLifetime = 2 * time.Second
	// The delay between requests to the origin doubles from minOriginDelay once immediateRoundCount
	// requests, enough for a redirect, a search and a read, have not produced the chunk.
	immediateRoundCount = 3
	minOriginDelay      = 10 * time.Millisecond
	maxOriginDelay      = 80 * time.Millisecond
	// lastStoreSilence is how long two stores must be silent before a third is asked. Two stores seldom
	// fail together, so the cause is more likely this host's own congestion.
	lastStoreSilence = 2 * time.Second
)

// originPhase is the state of a fetch that has no parent left. advanceOriginLocked runs whenever the fetch has
// no working source, and takes the first of these states that applies:
//
//	before a search isSearchDue, and the searchBudget waits for the results of other searches.
//	asking hosts    hostGroups is not empty. One group at a time is asked for its own copies.
//	ending a search isSearching, and a searched host is silent but may still answer.
//	backing off     notBefore is in the future.
//	not found       every store has reported a miss. The fetch fails.
//	asking a store  the best-ranked usable store gets a report of what the hosts have answered. It sends the
//	                chunk, or its redirect or its demand for a search refills hostGroups.
//	unreachable     no store is usable. The fetch backs off, and asks proxies; see partition.go.
//
// Invariants:
//   - Only the stores decide whether the origin is read. A timeout here changes a report, never the budget.
//   - A request stays open when the next source is asked, and the first verified chunk ends the fetch.
//   - A host is asked at tree.OriginLevel, so it waits for no third host, and no cycle can form.
//   - A holder is reported as lost only if it has said so, or has both stopped answering and left the cluster.
//   - In every state a working request or the retry timer is pending, so the fetch ends within fetchTimeout
//     of its last working source.
type originPhase struct {
	// holders are the hosts of the last redirect.
	holders []string
	// hostGroups lists the hosts still to ask before the next request to a store.
	hostGroups   [][]string
	missedHosts  []string
	missedStores []string
	// unavailableHosts have failed a request without reporting a miss.
	unavailableHosts []string
	// failedStores are skipped until every store has failed.
	failedStores []string
	// searchTime is when the last search ended.
	searchTime  time.Time
	isSearching bool
	// isSearchDue is set while the search before a first read waits for the searchBudget, and isBudgeted while one runs within that.
	isSearchDue, isBudgeted bool
	// skipsSearch is set if other chunks' searches stand for this one's, as long as no holder is silent.
	skipsSearch bool
	roundCount  int
	notBefore   time.Time
	// hasRefused is set once a waiter has been sent elsewhere because the origin was unreachable.
	hasRefused bool
	// proxyTime is when the proxies were last added to the route.
	proxyTime time.Time
}

func (f *fetcher) advanceOriginLocked(current *fetch, now time.Time) {
	phase := &current.origin
	if phase.isSearchDue && !f.startDueSearchLocked(current, now) {
		f.scheduleRetryLocked(current, maxOriginDelay)
		return
	}
	for len(phase.hostGroups) > 0 {
		if !f.admitGroupLocked(current, now) {
			return
		}
		group := phase.hostGroups[0]
		phase.hostGroups = phase.hostGroups[1:]
		for _, address := range group {
			f.askHolderLocked(current, address, now)
		}
		if current.hasWorkingSource(now) {
			return
		}
	}
	if phase.isSearching {
		if slices.ContainsFunc(current.attempts, mayAnswerSearch) {
			f.scheduleRetryLocked(current, maxOriginDelay)
			return
		}
		if !slices.ContainsFunc(current.attempts, func(open attempt) bool { return !open.isStore }) {
			f.searches.recordEmpty(current.version, now)
		}
		if phase.isBudgeted {
			f.searchBudget.recordEmpty()
		}
		phase.isSearching, phase.isBudgeted, phase.searchTime = false, false, now
	}
	if now.Before(phase.notBefore) {
		f.scheduleRetryLocked(current, phase.notBefore.Sub(now))
		return
	}
	stores := tree.RankStores(f.listStores(), current.hash)
	if len(phase.missedStores) > 0 {
		stores = slices.Concat(stores, tree.RankStores(f.listRemovedStores(), current.hash))
	}
	if len(stores) > 0 && !slices.ContainsFunc(stores, func(store *wire.Store) bool { return !slices.Contains(phase.missedStores, store.Address) }) {
		f.finishLocked(current, nil, chunk.ErrNotFound)
		return
	}
	if !f.askStoreLocked(current, stores, now) {
		// A store that has missed the chunk may be repaired while another one is down.
		phase.failedStores, phase.missedStores = nil, nil
		// Thousands of fetches that retry at a fixed rate would prolong the overload that silenced the stores.
		delay := min(max(maxOriginDelay, now.Sub(current.workingTime)/4), lastStoreSilence)
		phase.notBefore = now.Add(delay)
		f.scheduleRetryLocked(current, delay)
		if f.isOriginUnreachableLocked() {
			f.bypassOriginLocked(current, now)
		}
	}
}

func mayAnswerSearch(open attempt) bool {
	health, silence := open.peer.GetHealth()
	return !open.isStore && health == exchange.Silent && silence < searchSilence
}

// askHolderLocked asks a host for its own copy. A silent host is asked too, as it may only be slow.
func (f *fetcher) askHolderLocked(current *fetch, address string, now time.Time) {
	if address == f.self {
		return
	}
	peer := f.hosts.GetPeer(address)
	if index := current.findAttempt(peer); index < 0 || current.attempts[index].level != tree.OriginLevel {
		current.send(attempt{peer: peer, level: tree.OriginLevel, startTime: now}, nil)
	}
}

// askStoreLocked sends a request to the best-ranked usable store, and reports whether there is one.
func (f *fetcher) askStoreLocked(current *fetch, stores []*wire.Store, now time.Time) bool {
	phase := &current.origin
	openCount := 0
	for _, store := range stores {
		peer := f.stores.GetPeer(store.Address)
		health, silence := peer.GetHealth()
		if current.findAttempt(peer) >= 0 {
			if health == exchange.Silent {
				f.checkStoresLocked()
			}
			if openCount++; openCount > 1 && health == exchange.Silent && silence < lastStoreSilence {
				return false
			}
			continue
		}
		if health != exchange.Healthy || slices.Contains(phase.missedStores, store.Address) || slices.Contains(phase.failedStores, store.Address) {
			continue
		}
		if current.send(attempt{peer: peer, level: tree.OriginLevel, isStore: true, startTime: now}, f.buildReportLocked(current, now)) {
			if phase.roundCount++; phase.roundCount >= immediateRoundCount {
				phase.notBefore = now.Add(min(minOriginDelay<<min(phase.roundCount-immediateRoundCount, 8), maxOriginDelay))
			}
			return true
		}
	}
	return false
}

// buildReportLocked describes the holders of the last redirect. It returns nil if there is nothing to
// report, which lets the requests of a subscription share one message.
func (f *fetcher) buildReportLocked(current *fetch, now time.Time) *wire.ReaderReport {
	phase := &current.origin
	hasSearched, isHedge := now.Sub(phase.searchTime) < searchLifetime, current.isReadingOrigin()
	if len(phase.holders) == 0 && !hasSearched && !isHedge {
		if phase.skipsSearch = f.searches.admitSkip(current.version, now); phase.skipsSearch {
			return f.lostCopyReport
		}
		return nil
	}
	report := &wire.ReaderReport{Hedge: isHedge}
	shortestSilence := time.Duration(math.MaxUint32) * time.Millisecond
	for _, address := range phase.holders {
		if silence, isLost := f.inspectHolderLocked(current, address, now); isLost {
			report.LostHolders = append(report.LostHolders, address)
		} else if silence > 0 {
			report.SilentHolders = append(report.SilentHolders, address)
			shortestSilence = min(shortestSilence, silence)
			report.SilenceMs = uint32(shortestSilence.Milliseconds())
		}
	}
	report.Searched = hasSearched || phase.skipsSearch && !isHedge && len(report.SilentHolders) == 0
	return report
}

// inspectHolderLocked finds a holder lost only if it has said so, or has both stopped answering and left
// the cluster. A member that this host cannot reach may still serve others.
func (f *fetcher) inspectHolderLocked(current *fetch, address string, now time.Time) (silence time.Duration, isLost bool) {
	if address == f.self {
		return 0, !current.isReadingOrigin()
	}
	if slices.Contains(current.origin.missedHosts, address) {
		return 0, true
	}
	peer := f.hosts.GetPeer(address)
	health, silence := peer.GetHealth()
	isUnavailable := health == exchange.Disconnected || slices.Contains(current.origin.unavailableHosts, address)
	if index := current.findAttempt(peer); isUnavailable || index >= 0 && current.isStalled(current.attempts[index], now) {
		silence = originStallTimeout
	}
	return silence, silence > 0 && !f.getTopology().isMember(address)
}

// handleStoreReplyLocked handles a store's reply that does not carry the chunk.
func (f *fetcher) handleStoreReplyLocked(current *fetch, address string, reply *wire.ChunkReply) {
	phase := &current.origin
	switch reply.Status {
	case wire.ChunkStatus_CHUNK_STATUS_REDIRECT:
		if phase.holders == nil {
			phase.hostGroups = [][]string{f.getTopology().plan.GetStripe(current.hash).Alternates}
			// A holder that has left did not evict the chunk, and the hosts that it served probably have it.
			// So do those that this host served before it lost its copy, and a bulk request has the time to ask.
			isOwnCopyLost := current.isBulk && slices.Contains(reply.Holders, f.self) && !current.isReadingOrigin()
			if isOwnCopyLost || !slices.ContainsFunc(reply.Holders, f.getTopology().isMember) {
				f.startSearchLocked(current)
			}
		}
		phase.holders, phase.missedHosts, phase.unavailableHosts = reply.Holders, nil, nil
		phase.hostGroups = append(slices.Collect(slices.Chunk(reply.Holders, 1)), phase.hostGroups...)
	case wire.ChunkStatus_CHUNK_STATUS_SEARCH:
		phase.hostGroups = nil
		if phase.isSearchDue = phase.holders == nil; !phase.isSearchDue {
			f.startSearchLocked(current)
		}
	case wire.ChunkStatus_CHUNK_STATUS_MISS:
		phase.missedStores = append(phase.missedStores, address)
	default:
		phase.failedStores = append(phase.failedStores, address)
	}
	if current.isReadingOrigin() {
		return
	}
	// A holder never waits for a third host.
	current.waiters = slices.DeleteFunc(current.waiters, func(w waiter) bool {
		if w.level == tree.OriginLevel {
			w.finish(nil, chunk.ErrNotFound)
		}
		return w.level == tree.OriginLevel
	})
}

// startDueSearchLocked returns false if the search must wait. One that is not for the background never waits, and asks at least its first group.
func (f *fetcher) startDueSearchLocked(current *fetch, now time.Time) bool {
	phase, decision := &current.origin, startSearch
	if phase.isBudgeted = len(f.getTopology().members) > maxCheapSearchWidth; phase.isBudgeted {
		decision = f.searchBudget.decide(now)
	}
	switch isBackground := current.priority == exchange.PriorityBackground; {
	case isBackground && decision == postponeSearch:
		return false
	case isBackground && decision == skipSearch:
		phase.isBudgeted, phase.searchTime = false, now
	default:
		if f.startSearchLocked(current); decision == skipSearch {
			phase.hostGroups = phase.hostGroups[:min(len(phase.hostGroups), 1)]
		}
	}
	phase.isSearchDue = false
	return true
}

func (f *fetcher) startSearchLocked(current *fetch) {
	phase, addresses := &current.origin, f.getTopology().plan.ListPossibleHolders(current.hash)
	phase.isSearching = true
	if phase.isBudgeted { // A connection costs more than the read that it might save.
		plan := f.getTopology().plan
		addresses = slices.DeleteFunc(addresses, func(address string) bool {
			return !f.hosts.HasPeer(address) && !plan.IsInOwnCell(address) && !slices.Contains(plan.GetStripe(current.hash).Alternates, address)
		})
	}
	for width := firstSearchWidth; len(addresses) > 0; width *= 4 {
		count := min(width, len(addresses))
		phase.hostGroups, addresses = append(phase.hostGroups, addresses[:count]), addresses[count:]
	}
}
