package slots

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
)

// A fresh sandbox can take ten times the CPU of a warm one for its first run. While the CPUs are short, further ones slow
// down the runs that would free warm ones, and so cause more restores. A restore therefore waits while its version has
// Config.MaxColdCount sandboxes in their first runs, and is dropped once its claim has a warm one. See journal/cpu-overload.md.
const (
	// A restore waits for at most deferralFactor times the CPU time of a first run, and not at all below minColdTime.
	deferralFactor       = 10
	minColdTime          = 25 * time.Millisecond
	maxDeferral          = time.Second
	deferralPollInterval = 10 * time.Millisecond
)

// deferRestore returns once slot may be restored, or has been removed.
func (p *Pool[S]) deferRestore(ctx context.Context, slot *Slot[S]) {
	for startedAt, g := time.Now(), slot.group; ; {
		isCPUShort := p.config.IsCPUShort()
		p.mutex.Lock()
		mayWait := isCPUShort && time.Since(startedAt) < p.getMaxDeferralLocked(g)
		if !mayWait && p.hasSlotLocked(slot) {
			if g.cold.Len() == 0 {
				g.coldChangedAt = time.Now()
			}
			slot.isDeferred, slot.coldElement = false, g.cold.PushBack(slot)
		}
		p.mutex.Unlock()
		if !mayWait || !clock.Sleep(ctx, deferralPollInterval) {
			return
		}
	}
}

// getMaxDeferralLocked is zero if the version's runs are too long to free a sandbox in time.
func (p *Pool[S]) getMaxDeferralLocked(g *group) time.Duration {
	if g.cold.Len() < p.config.MaxColdCount || time.Since(g.coldChangedAt) > 2*maxDeferral {
		return 0
	}
	coldTime := g.coldTime
	if oldest := g.cold.Front().Value.(*Slot[S]); oldest.isAlive {
		coldTime = max(coldTime, p.config.GetCPUTime(oldest.sandbox))
	}
	if coldTime < minColdTime {
		return 0
	}
	return min(deferralFactor*coldTime, maxDeferral)
}

// recordWarmLocked follows a run that leaves the sandbox of slot reusable.
func (p *Pool[S]) recordWarmLocked(slot *Slot[S]) {
	if slot.group.cold.Len() > 0 {
		slot.group.coldChangedAt = time.Now()
	}
	if slot.coldElement != nil && slot.isAlive {
		slot.group.coldTime = p.config.GetCPUTime(slot.sandbox)
	}
	slot.leaveColdLocked()
}

func (s *Slot[S]) leaveColdLocked() {
	if s.coldElement != nil {
		s.group.cold.Remove(s.coldElement)
		s.coldElement = nil
	}
}
