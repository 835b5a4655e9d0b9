package swarm

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
)

// A host needs its cell, and the parents of the stripes that it owns or backs up. Late sources, redirects and searches can name any
// host of the fleet, and the handshakes with those make more sources late. So other connections are opened at a limited rate, which
// also keeps a host that is itself slow from trying the whole fleet. See journal/bounded-peers.md.
const (
	newPeersPerSecond, maxNewPeerBurst = 2, 64
	// peerRetryDelay is how long a fetch waits before it asks for a new connection again.
	peerRetryDelay = time.Second / newPeersPerSecond
)

// peerLimits has a limit for each purpose, so that none uses up the connections of another.
type peerLimits struct{ fallback, hedge, background *rate.Limiter }

func newPeerLimits() peerLimits {
	newLimiter := func() *rate.Limiter { return rate.NewLimiter(newPeersPerSecond, maxNewPeerBurst) }
	return peerLimits{newLimiter(), newLimiter(), newLimiter()}
}

// admitPeerLocked reports whether a fetch may ask the host at address. If not, it schedules the fetch's next attempt.
func (f *fetcher) admitPeerLocked(current *fetch, address string, now time.Time) bool {
	latest := f.getTopology()
	if f.hosts.HasPeer(address) || latest.plan.IsInOwnCell(address) {
		return true
	}
	var isAdmitted bool
	switch isHedge := current.hasWorkingSource(now); {
	case current.priority == exchange.PriorityBackground:
		isAdmitted = !isHedge && f.peerLimits.background.AllowN(now, 1)
	case isHedge:
		isAdmitted = f.peerLimits.hedge.AllowN(now, 1)
	default:
		isAdmitted = current.level != tree.LocalLevel || latest.mustLeaveCell(current.hash) || f.peerLimits.fallback.AllowN(now, 1)
	}
	if isAdmitted {
		f.hosts.GetPeer(address)
	} else {
		f.scheduleRetryLocked(current, peerRetryDelay)
	}
	return isAdmitted
}

// mustLeaveCell also covers a stripe whose owner and backups have all departed, as most have after a fleet has shrunk.
func (t *topology) mustLeaveCell(hash chunk.Hash) bool {
	return t.plan.GetStripe(hash).LeavesCell || !slices.ContainsFunc(t.plan.ListCellOwners(hash), t.isMember)
}

// admitGroupLocked is admitPeerLocked for the next group of hosts that the origin has led to.
func (f *fetcher) admitGroupLocked(current *fetch, now time.Time) bool {
	for _, address := range current.origin.hostGroups[0] {
		if address != f.self && !f.admitPeerLocked(current, address, now) {
			return false
		}
	}
	return true
}
