package simulation

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduler/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	slotsPerHost      = 25
	restoreTime       = 3 * time.Millisecond
	deliverySetupTime = 5 * time.Millisecond
	linkTimePerByte   = 8 * time.Nanosecond
	cacheBytes        = 256 << 20
)

// host models one host. It implements policy.Commander, with the network delay.
type host struct {
	*world
	busyCount, restoringCount int
	cpuFreeAt, linkFreeAt     time.Duration
	holdings                  map[*wire.Version]*holding
	// idle holds one entry for each idle sandbox, and cached each working set, both oldest first.
	idle, cached []*wire.Version
	cachedBytes  uint64
	// report is nil when no scheduler listens.
	report func(*wire.HostReport)
}

type holding struct {
	busyCount, idleCount int
	cached               bool
	waiters              []func()
}

func (h *host) Reserve(reservation *wire.Reservation) {
	h.schedule(networkDelay, func() {
		ack := &wire.ReservationAck{ReservationId: reservation.Id, Granted: h.start(h.invocations[reservation.Id])}
		h.sendReport(reservation.Version, &wire.HostReport{Acks: []*wire.ReservationAck{ack}})
	})
}

// CancelReservation is never called, because modelled hosts acknowledge before the hedge delay.
func (h *host) CancelReservation(uint64) { panic("unexpected cancellation") }

func (h *host) Prefetch(prefetch *wire.Prefetch) {
	h.schedule(networkDelay, func() {
		h.load(prefetch.Version, func() {
			h.sendReport(prefetch.Version, &wire.HostReport{PrefetchResults: []*wire.PrefetchResult{{Id: prefetch.Id, Succeeded: true}}})
		})
	})
}

func (h *host) getHolding(version *wire.Version) *holding {
	if h.holdings[version] == nil {
		h.holdings[version] = new(holding)
	}
	return h.holdings[version]
}

// start runs an invocation, or returns false if every slot is busy.
func (h *host) start(call *invocation) bool {
	if h.busyCount == slotsPerHost {
		h.rejectedCount++
		return false
	}
	held := h.getHolding(call.version)
	h.busyCount++
	held.busyCount++
	if held.idleCount > 0 {
		h.removeIdle(slices.Index(h.idle, call.version))
		h.runHandler(call)
		return true
	}
	if h.busyCount+len(h.idle) > slotsPerHost {
		h.sendReport(h.removeIdle(0), &wire.HostReport{})
	}
	call.wasCold = !held.cached
	h.restoringCount++
	h.load(call.version, func() {
		h.cpuFreeAt = max(h.cpuFreeAt, h.elapsed) + restoreTime
		h.schedule(h.cpuFreeAt-h.elapsed, func() {
			h.restoringCount--
			h.sendReport(call.version, &wire.HostReport{})
			h.runHandler(call)
		})
	})
	return true
}

func (h *host) removeIdle(index int) *wire.Version {
	version := h.idle[index]
	h.idle = slices.Delete(h.idle, index, index+1)
	h.holdings[version].idleCount--
	return version
}

func (h *host) runHandler(call *invocation) {
	call.latency = h.elapsed - call.arrivedAt
	h.schedule(call.duration, func() {
		h.busyCount--
		h.holdings[call.version].busyCount--
		h.holdings[call.version].idleCount++
		h.idle = append(h.idle, call.version)
		h.sendReport(call.version, &wire.HostReport{})
	})
}

// load calls done once version's working set is cached.
func (h *host) load(version *wire.Version, done func()) {
	held := h.getHolding(version)
	if held.cached {
		h.cached = append(slices.DeleteFunc(h.cached, func(other *wire.Version) bool { return other == version }), version)
		done()
		return
	}
	if held.waiters = append(held.waiters, done); len(held.waiters) > 1 {
		return
	}
	h.deliveredBytes += version.WorkingSetBytes
	h.holders[version] = append(h.holders[version], h)
	h.linkFreeAt = max(h.linkFreeAt, h.elapsed+deliverySetupTime) + time.Duration(version.WorkingSetBytes)*linkTimePerByte
	h.schedule(h.linkFreeAt-h.elapsed, func() {
		h.addToCache(version)
		waiters := held.waiters
		held.waiters = nil
		for _, waiter := range waiters {
			waiter()
		}
	})
}

// addToCache evicts the least recently restored working sets that no sandbox is running.
func (h *host) addToCache(version *wire.Version) {
	h.cachedBytes += version.WorkingSetBytes
	h.cached = slices.DeleteFunc(h.cached, func(old *wire.Version) bool {
		if h.cachedBytes <= cacheBytes || h.holdings[old].busyCount > 0 {
			return false
		}
		h.cachedBytes -= old.WorkingSetBytes
		h.holdings[old].cached = false
		h.holders[old] = slices.DeleteFunc(h.holders[old], func(other *host) bool { return other == h })
		h.sendReport(old, &wire.HostReport{})
		return true
	})
	h.cached = append(h.cached, version)
	h.holdings[version].cached = true
}

// sendReport adds the load and the state of version to report.
func (h *host) sendReport(version *wire.Version, report *wire.HostReport) {
	if h.report == nil {
		return
	}
	held := h.getHolding(version)
	report.Load = &wire.HostLoad{BusyCount: uint32(h.busyCount), RestoringCount: uint32(h.restoringCount)}
	report.Versions = []*wire.VersionReport{{
		Key:       policy.KeyOf(version.Manifest),
		BusyCount: uint32(held.busyCount),
		IdleCount: uint32(held.idleCount),
		Cached:    held.cached,
		Loading:   len(held.waiters) > 0,
	}}
	h.schedule(networkDelay, func() { h.report(report) })
}
