package swarm

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
)

// A host needs its cell, and the parents of the stripes that it owns or backs up. Late sources, redirects and searches can name any
// host of the fleet, and the handshakes with those make more sources late. So other connections are opened at a limited rate, which
// also keeps a host that is itself slow from trying the whole fleet. See journal/bounded-peers.md.
const (
	newPeersPerSecond, maxNewPeerBurst = 2, 48
	// peerRetryDelay is how long a fetch waits before it asks for a new connection again.
	peerRetryDelay = time.Second / newPeersPerSecond
)

// peerLimits keeps background fetches from using up the connections of the others.
type peerLimits struct{ foreground, background *rate.Limiter }

func newPeerLimits() peerLimits {
	return peerLimits{rate.NewLimiter(newPeersPerSecond, maxNewPeerBurst), rate.NewLimiter(newPeersPerSecond, maxNewPeerBurst)}
}

// admitPeerLocked reports whether a fetch may ask the host at address. If not, it schedules the fetch's next attempt.
func (f *fetcher) admitPeerLocked(current *fetch, address string, now time.Time) bool {
	plan := f.getTopology().plan
	if f.hosts.HasPeer(address) || plan.IsInOwnCell(address) {
		return true
	}
	var isAdmitted bool
	if current.priority == exchange.PriorityBackground {
		isAdmitted = !current.hasWorkingSource(now) && f.peerLimits.background.AllowN(now, 1)
	} else {
		isAdmitted = current.level != tree.LocalLevel || plan.GetStripe(current.hash).LeavesCell || f.peerLimits.foreground.AllowN(now, 1)
	}
	if isAdmitted {
		f.hosts.GetPeer(address)
	} else {
		f.scheduleRetryLocked(current, peerRetryDelay)
	}
	return isAdmitted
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
