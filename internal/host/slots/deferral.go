package slots

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// A fresh sandbox can take ten times the CPU of a warm one for its first run. While the CPUs are short, further ones slow
// down the runs that would free warm ones, and so cause more restores. While a costly version has a first run in progress,
// its next restore therefore waits for a free CPU, and is dropped once its claim has a warm sandbox. The version's sandboxes
// then stop growing when they saturate the CPUs, and the excess waits here, where its delay is known. See journal/cpu-overload.md.
const (
	// A restore waits for at most deferralFactor times the CPU time of a first run, and not at all below minColdTime.
	deferralFactor       = 20
	minColdTime          = 12 * time.Millisecond
	maxDeferral          = time.Second
	deferralPollInterval = 3 * time.Millisecond
	// maxClaimedDeferral applies once an invocation waits for the restore, and keeps its start within the promised 300 ms.
	maxClaimedDeferral = 210 * time.Millisecond
	// Each poll takes one in freeCPUDivisor of the free CPUs, because a restore loads them only after a delay.
	freeCPUDivisor = 4
	// rateWindow is the window of group.freed and group.served.
	rateWindow = 200 * time.Millisecond
	// minQueueLimit applies while too few claims have been served to show a rate.
	minQueueLimit = 8
	// unclaimedDepth ranks a reservation below every claim.
	unclaimedDepth = -1
)

// deferral is the wait of one restore.
type deferral struct {
	startedAt time.Time
	callDepth int
	// ended is closed when the restore may begin, or its slot has been removed.
	ended chan struct{}
}

func (p *Pool[S]) mayDefer(version *wire.Version) bool {
	return p.config.CountFreeCPUs != nil && !version.GetConfig().GetNoReuse()
}

// deferRestoreLocked returns nil if the restore of slot may begin at once.
func (p *Pool[S]) deferRestoreLocked(slot *Slot[S]) <-chan struct{} {
	if slot.group.getMaxDeferral() == 0 {
		slot.enterColdLocked()
		return nil
	}
	slot.deferral = &deferral{startedAt: time.Now(), callDepth: unclaimedDepth, ended: make(chan struct{})}
	slot.group.deferredCount++
	if p.deferred[slot] = struct{}{}; !p.isPolling {
		p.isPolling = true
		p.goroutines.Go(func() {
			for p.startDueRestores(p.config.CountFreeCPUs()) {
				time.Sleep(deferralPollInterval)
			}
		})
	}
	return slot.deferral.ended
}

func (p *Pool[S]) endDeferralLocked(slot *Slot[S]) {
	if slot.deferral != nil {
		close(slot.deferral.ended)
		delete(p.deferred, slot)
		slot.deferral = nil
		slot.group.deferredCount--
	}
}

// startDueRestores serves the deepest calls first, because their callers hold sandboxes. It reports whether any restore still waits.
func (p *Pool[S]) startDueRestores(freeCPUCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, startCount := time.Now(), (freeCPUCount+freeCPUDivisor-1)/freeCPUDivisor
	for _, slot := range slices.SortedFunc(maps.Keys(p.deferred), func(a, b *Slot[S]) int {
		return cmp.Or(b.deferral.callDepth-a.deferral.callDepth, a.deferral.startedAt.Compare(b.deferral.startedAt))
	}) {
		g, timeout := slot.group, slot.group.getMaxDeferral()
		if slot.deferral.callDepth != unclaimedDepth {
			timeout = min(timeout, maxClaimedDeferral)
		}
		if now.Sub(slot.deferral.startedAt) >= timeout || startCount > 0 && !g.expectsWarmSandbox(now) {
			p.endDeferralLocked(slot)
			slot.enterColdLocked()
			startCount--
		}
	}
	p.isPolling = len(p.deferred) > 0
	return p.isPolling
}

// expectsWarmSandbox reports whether every deferred restore would take longer than the wait for a warm sandbox.
func (g *group) expectsWarmSandbox(now time.Time) bool {
	return float64(g.deferredCount) <= g.freed.GetRate(rateWindow, now)*g.coldTime.Seconds()/2
}

// getMaxDeferral is zero if the version's runs are too long to free a sandbox in time.
func (g *group) getMaxDeferral() time.Duration {
	if g.coldTime < minColdTime || g.cold.Len() == 0 || time.Since(g.coldChangedAt) > placement.MaxShortRunTime {
		return 0
	}
	return min(deferralFactor*g.coldTime, maxDeferral)
}

// SetColdTime takes wire.Reservation.FirstRunCpuUs, without which no restore of version waits.
func (p *Pool[S]) SetColdTime(version *wire.Version, coldTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if g := p.groups[chunk.Hash(version.Manifest)]; g != nil {
		g.coldTime = coldTime
	}
}

// SetCallDepth ranks the claim's restore among the deferred ones.
func (c *Claim[S]) SetCallDepth(callDepth int) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.slot.deferral != nil {
		c.slot.deferral.callDepth = callDepth
	}
}

// ListStartQueues describes the versions that have deferred restores.
func (p *Pool[S]) ListStartQueues() (queues []*wire.StartQueue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, g := range p.groups {
		if g.deferredCount > 0 {
			limit := max(minQueueLimit, g.served.GetRate(rateWindow, time.Now())*placement.MaxStartWait.Seconds())
			queues = append(queues, &wire.StartQueue{VersionKey: placement.KeyOf(g.manifest[:]), Length: uint32(g.deferredCount), Limit: uint32(limit)})
		}
	}
	return queues
}

// recordWarmLocked follows a run that leaves the sandbox of slot reusable.
func (p *Pool[S]) recordWarmLocked(slot *Slot[S]) {
	g, now := slot.group, time.Now()
	g.freed.Add(1, rateWindow, now)
	g.served.Add(1, rateWindow, now)
	if g.cold.Len() > 0 {
		g.coldChangedAt = now
	}
	slot.leaveColdLocked()
}

func (s *Slot[S]) enterColdLocked() {
	g, now := s.group, time.Now()
	if g.cold.Len() == 0 {
		g.coldChangedAt = now
	}
	g.served.Add(1, rateWindow, now)
	s.coldElement = g.cold.PushBack(s)
}

func (s *Slot[S]) leaveColdLocked() {
	if s.coldElement != nil {
		s.group.cold.Remove(s.coldElement)
		s.coldElement = nil
	}
}
