package swarm

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
)

// A host that is slow but answers probes stays a working source. The exchange reports the requests that it leaves late, and
// each is repeated at the next source. A hedge brings no report to the origin and starts no search, so it never causes a second
// read. A host that loses the race is avoided for a while. See journal/slow-owners.md.

// maxLateCount bounds the hedges of one fetch. If that many sources are late, they probably wait for the same one.
const maxLateCount = 3

func (f *fetcher) handleLateness(peer *exchange.Peer, hashes []chunk.Hash) {
	for _, hash := range hashes {
		f.updateFetch(hash, func(current *fetch) {
			if index := current.findAttempt(peer); index >= 0 && current.lateCount < maxLateCount {
				current.attempts[index].isLate = true
				current.lateCount++
				f.advanceLocked(current)
			}
		})
	}
	f.flush()
}

// hedgeAtOriginLocked is advanceOriginLocked for a fetch whose working sources are all late. It asks a store once, and then
// the hosts that the store has named. A version without demand can wait.
func (f *fetcher) hedgeAtOriginLocked(current *fetch, now time.Time) {
	phase := &current.origin
	if current.priority == exchange.PriorityBackground {
		return
	}
	if phase.roundCount == 0 {
		f.askStoreLocked(current, tree.RankStores(f.listStores(), current.hash), now)
		return
	}
	// Other hosts wait for this one to take a slow holder's place, so it must not queue there behind their own requests.
	for _, open := range current.attempts {
		if current.level != tree.LocalLevel && slices.Contains(phase.holders, open.peer.Address()) {
			open.peer.RepeatAsFault(current.hash)
		}
	}
	for len(phase.hostGroups) > 0 && !phase.isSearching && !current.hasTimelySource(now) && f.admitGroupLocked(current, now) {
		for _, address := range phase.hostGroups[0] {
			if !slices.ContainsFunc(current.attempts, func(open attempt) bool { return open.peer.Address() == address }) {
				f.askHolderLocked(current, address, now)
			}
		}
		phase.hostGroups = phase.hostGroups[1:]
	}
}

// recordLostRacesLocked is called when winner has brought the chunk. It returns the hosts that are newly avoided.
func (f *fetcher) recordLostRacesLocked(current *fetch, winner attempt) (avoided []*exchange.Peer) {
	for _, open := range current.attempts {
		// A winner that was late too has probably waited for the same source as the loser.
		if open.isLate && !winner.isLate && open.peer.RecordLostRace(current.hash) {
			f.metrics.avoidedPeers.Inc()
			avoided = append(avoided, open.peer)
		}
	}
	return avoided
}

// moveQueuedRequests sends the requests that have not left for an avoided host to their next sources.
func (f *fetcher) moveQueuedRequests(peer *exchange.Peer) {
	now := time.Now()
	for _, hash := range peer.ListQueuedHashes() {
		f.updateFetch(hash, func(current *fetch) {
			index := current.findAttempt(peer)
			if index >= 0 && current.attempts[index].level != tree.OriginLevel && peer.IsAvoided(now, current.isBulk, current.priority) {
				current.removeAttempt(peer)
				peer.Cancel(hash)
				f.advanceLocked(current)
			}
		})
	}
}
