package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

// Two stores share one link, which either may have dialed, but a leader must also be dialed by every other node, and
// must dial hosts and other leaders. So a link counts as failed, in both stores, unless each can connect to the other.
// The probe is a bare TCP connection, which the kernel of a busy or paused peer still accepts.
const (
	probeInterval = 250 * time.Millisecond
	// probeTimeoutFactor is the timeout of one probe, in failure timeouts.
	probeTimeoutFactor = 3
	// maxFailedProbes tolerates lost packets, and is reached well before a host's lease ends.
	maxFailedProbes = 3
)

// probePeers starts the probes that are due, until the store stops.
func (e *engine) probePeers() {
	for clock.Sleep(e.ctx, probeInterval) {
		e.postEvent(func() {
			for _, p := range e.peers {
				p.startProbe()
			}
		})
	}
}

// startProbe probes only a live peer, because silence already shows any other failure.
func (p *peer) startProbe() {
	e, address, link := p.engine, p.address, p.link
	if p.isProbing || !p.isLive() {
		return
	}
	p.isProbing = true
	e.spawn(func() {
		ctx, cancel := context.WithTimeout(e.ctx, probeTimeoutFactor*e.config.FailureTimeout)
		defer cancel()
		err := e.network.probe(ctx, e, address)
		e.postEvent(func() {
			if p.isProbing = false; err == nil || !p.isLive() || p.link != link {
				p.failedProbeCount = 0
			} else if p.failedProbeCount++; p.failedProbeCount < maxFailedProbes {
				p.startProbe()
			} else if p.failedProbeCount == maxFailedProbes {
				e.config.Logger.Warn("cannot connect to a store that has connected to this one", "store", p.name, "address", address, "error", err)
			}
		})
	})
}

func (p *peer) failsProbes() bool { return p.failedProbeCount >= maxFailedProbes }

// isUnreachable reports whether the link counts as failed. It does only if the cluster can go on without one of its stores, or without
// all those that accept no connection. After any wider fault, such as a firewall that admits no new connection, the links that exist are all that it has.
func (p *peer) isUnreachable() bool {
	e := p.engine
	if !p.failsProbes() {
		return false
	}
	var undialableIDs []uint64
	for _, id := range listActiveIDs(e.directory) {
		for _, store := range e.getReport(id).GetUnreachableStores() {
			undialableIDs = append(undialableIDs, getStoreID(store.Name))
		}
	}
	return e.areConnectedWithout(p.id) || e.areConnectedWithout(e.storeID) || e.haveQuorumsWithout(undialableIDs) && e.areConnectedWithout(undialableIDs...)
}

// areConnectedWithout reports whether all other active stores are live and can connect to each other.
func (e *engine) areConnectedWithout(excludedIDs ...uint64) bool {
	otherIDs := subtract(listActiveIDs(e.directory), excludedIDs)
	isOther := func(store *wire.Store) bool { return !slices.Contains(excludedIDs, getStoreID(store.Name)) }
	return len(otherIDs) >= replicaCount-1 && !slices.ContainsFunc(otherIDs, func(id uint64) bool {
		report := e.getReport(id)
		return report == nil || slices.ContainsFunc(report.UnreachableStores, isOther)
	})
}

// haveQuorumsWithout reports whether the other stores hold a majority of every group.
func (e *engine) haveQuorumsWithout(excludedIDs []uint64) bool {
	return len(excludedIDs) > 0 && !slices.ContainsFunc(e.orderedReplicas, func(r *replica) bool {
		return 2*len(subtract(r.getPlacement(), excludedIDs)) <= len(r.getPlacement())
	})
}

func (e *engine) listUnreachableStores() (stores []*wire.Store) {
	for _, entry := range e.directory.Entries {
		if p := e.peers[getStoreID(entry.Name)]; p != nil && p.isLive() && p.failsProbes() {
			stores = append(stores, p.describe())
		}
	}
	return stores
}

// describeUnreachableStores omits the links of a store that is removed and evacuated, because the cluster needs nothing from it.
func (e *engine) describeUnreachableStores(name string, report *wire.StoreReport) (problems []string) {
	isRetired := func(name string) bool {
		entry := findEntry(e.directory, getStoreID(name))
		return !isExpected(entry) && entry.GetIsEvacuated()
	}
	for _, store := range report.GetUnreachableStores() {
		if isRetired(name) || isRetired(store.Name) {
			continue
		}
		problems = append(problems, fmt.Sprintf("%s cannot connect to %s at %s, although a link between them works. Check the firewalls, and --advertise of %[2]s", name, store.Name, store.Address))
	}
	return problems
}
