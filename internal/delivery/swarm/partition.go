package swarm

import (
	"errors"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// unreachableSilence is how long every connected store must have been silent, discounted for
	// congestion, for the origin to count as unreachable. A slow store still answers probes.
	unreachableSilence = 150 * time.Millisecond
	// If more hosts than maxSilentHostCount have just missed a probe too, the likely cause is this host's own
	// processor or link. The stores' silence is then no evidence until their streams fail.
	maxSilentHostCount = 2
	// proxyInterval is the least time between two rounds of requests to the proxies for one chunk.
	proxyInterval = time.Second
)

var errOriginUnreachable = errors.New("this host reaches no store")

// checkStoresLocked probes every store, so that an unreachable origin is detected without a request to each.
func (f *fetcher) checkStoresLocked() {
	for _, store := range f.listStores() {
		f.stores.GetPeer(store.Address).CheckHealth()
	}
}

func (f *fetcher) isOriginUnreachableLocked() bool {
	stores := f.listStores()
	isOverloaded := f.congestion.GetSilenceCount(time.Now()) > float64(len(stores)+maxSilentHostCount)
	return !slices.ContainsFunc(stores, func(store *wire.Store) bool {
		health, silence := f.stores.GetPeer(store.Address).GetHealth()
		return health != exchange.Disconnected && (isOverloaded || silence < unreachableSilence)
	})
}

// refuseLocked sends a waiter whose level permits no source but the origin on to its own next source.
// current may be nil.
func (f *fetcher) refuseLocked(current *fetch, refused waiter) {
	if current != nil {
		current.origin.hasRefused = true
	}
	f.metrics.refusals.Inc()
	refused.finish(nil, errOriginUnreachable)
}

// bypassOriginLocked asks another host to read the origin for the waiters whose level permits that, and
// refuses the others. The requests to the stores stay open.
func (f *fetcher) bypassOriginLocked(current *fetch, now time.Time) {
	current.level = tree.LocalLevel
	current.waiters = slices.DeleteFunc(current.waiters, func(w waiter) bool {
		if w.level <= tree.TopLevel {
			f.refuseLocked(current, w)
			return true
		}
		current.level = min(current.level, w.level)
		return false
	})
	if len(current.waiters) > 0 && now.Sub(current.origin.proxyTime) >= proxyInterval {
		current.origin.proxyTime, current.route = now, f.getTopology().plan.ListProxies(current.hash)
		f.askParentLocked(current, now)
	}
}
