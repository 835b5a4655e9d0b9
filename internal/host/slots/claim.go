package slots

import (
	"context"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxSurplusRestores is the number of restores in progress above which one that has lost its claim is cancelled.
// The others become idle sandboxes, so that later claims need not wait.
const maxSurplusRestores = 16

// Claim is a run's hold on a slot. It binds late: while its slot is restoring, it takes any sandbox of its version
// that becomes free first. Otherwise a surge of short handlers would fill every slot with restores that queue for
// seconds, beside a few sandboxes that could serve all of it.
type Claim[S Sandbox] struct {
	pool *Pool[S]
	// bound is closed once slot is restored or has failed, and then slot no longer changes.
	bound chan struct{}
	slot  *Slot[S]
}

// Claim returns a running slot of exactly this version: the reserved one, or else any that is free.
// It returns nil if there is none. The caller must Free it.
func (p *Pool[S]) Claim(reservationID uint64, version *wire.Version) *Claim[S] {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot := p.settleLocked(reservationID)
	if slot == nil || slot.group.manifest != chunk.Hash(version.Manifest) || slot.state != stateReserved {
		if slot != nil {
			p.makeIdleLocked(slot)
		}
		if slot = p.takeSlotLocked(version, 0); slot == nil {
			return nil
		}
	}
	slot.group.observe(version)
	if newest := slot.group.idle.Back(); newest != nil && slot.state == stateReserved && slot.isAlive && !slot.isUsed && newest.Value.(*Slot[S]).isUsed {
		fresh := slot
		slot = newest.Value.(*Slot[S])
		defer p.makeIdleLocked(fresh)
	}
	p.setStateLocked(slot, stateRunning)
	p.config.OnChange(slot.group.manifest)
	claim := &Claim[S]{pool: p, bound: slot.restored, slot: slot}
	if slot.isRestoring {
		claim.bound, slot.claimElement = make(chan struct{}), slot.group.unbound.PushBack(claim)
		if newest := slot.group.idle.Back(); newest != nil {
			p.offerLocked(newest.Value.(*Slot[S]))
		}
	}
	return claim
}

// offerLocked gives a free slot to the oldest claim that waits for a restore, and reports whether there was one.
func (p *Pool[S]) offerLocked(free *Slot[S]) bool {
	oldest := free.group.unbound.Front()
	if oldest == nil || !free.isAlive {
		return false
	}
	claim := oldest.Value.(*Claim[S])
	abandoned := claim.slot
	claim.slot = free
	p.setStateLocked(free, stateRunning)
	abandoned.bindClaimLocked()
	if p.counts.Restoring > maxSurplusRestores {
		p.removeLocked(abandoned)
	} else {
		p.makeIdleLocked(abandoned)
	}
	return true
}

// bindClaimLocked ends the wait of the claim that was made for s, if any.
func (s *Slot[S]) bindClaimLocked() {
	if s.claimElement != nil {
		close(s.group.unbound.Remove(s.claimElement).(*Claim[S]).bound)
		s.claimElement = nil
	}
}

// WaitRestored returns the claim's sandbox, and whether that has run an invocation.
func (c *Claim[S]) WaitRestored(ctx context.Context) (sandbox S, isUsed bool, err error) {
	select {
	case <-c.bound:
		return c.slot.sandbox, c.slot.isUsed, c.slot.err
	case <-ctx.Done():
		return sandbox, false, context.Cause(ctx)
	}
}

// ReplaceSandbox kills the sandbox that WaitRestored has returned, and binds the claim to a new restore.
// It returns false if the pool has been reset since the claim.
func (c *Claim[S]) ReplaceSandbox() bool { return c.bindToRestore(false) }

// ExchangeSandbox is ReplaceSandbox for a sandbox that other runs may still use, if a slot is free.
func (c *Claim[S]) ExchangeSandbox() bool { return c.bindToRestore(true) }

func (c *Claim[S]) bindToRestore(isReusable bool) bool {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := c.slot
	if !p.hasSlotLocked(previous) {
		return false
	}
	// The new slot comes first, so that the group never becomes empty and keeps isRetired.
	c.slot = p.startSlotLocked(previous.group.version, false)
	c.bound = c.slot.restored
	p.setStateLocked(c.slot, stateRunning)
	if isReusable && len(p.slots) <= p.config.Capacity && !previous.group.isCapped() {
		p.makeIdleLocked(previous)
	} else {
		p.removeLocked(previous)
	}
	return true
}

// Free ends a run. The sandbox is used again if isReusable, and is killed otherwise.
func (c *Claim[S]) Free(isReusable bool) {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot := c.slot
	slot.bindClaimLocked()
	if slot.isUsed = true; isReusable {
		p.recordWarmLocked(slot)
		p.makeIdleLocked(slot)
	} else {
		p.removeLocked(slot)
	}
	isLastIdle := slot.state == stateIdle && slot.group.counts.Idle <= scarceIdleCount
	if p.config.OnScarceSlotFreed != nil && (isLastIdle || p.config.Capacity-p.counts.Busy() <= scarceSlotCount+p.config.Capacity/scarceSlotDivisor) {
		p.config.OnScarceSlotFreed()
	}
}
