package slots

import (
	"container/list"
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

type state int

const (
	// stateNone is the state of a slot that is outside the pool.
	stateNone state = iota
	stateReserved
	stateRunning
	stateIdle
)

// Slot holds one sandbox.
type Slot[S Sandbox] struct {
	group         *group
	cancelRestore context.CancelFunc
	// restored is closed once sandbox and err are set.
	restored chan struct{}
	sandbox  S
	err      error

	// The fields below are guarded by Pool.mutex.
	state                                state
	isRestoring, isAlive, isDead, isUsed bool
	isPrewarmed, isExiting               bool
	expiresAt                            time.Time
	poolElement, groupElement            *list.Element
	// deferral is nil once the restore may begin. coldElement is in group.cold, or nil.
	deferral    *deferral
	coldElement *list.Element
	// claimElement is set while a claim waits for this restore.
	claimElement *list.Element
}

// WaitRestored returns the slot's sandbox.
func (s *Slot[S]) WaitRestored(ctx context.Context) (sandbox S, err error) {
	select {
	case <-s.restored:
		return s.sandbox, s.err
	case <-ctx.Done():
		return sandbox, context.Cause(ctx)
	}
}

// startSlotLocked starts a restore. The caller gives the slot a state before it unlocks.
func (p *Pool[S]) startSlotLocked(version *wire.Version, mayDefer bool) *Slot[S] {
	manifest := chunk.Hash(version.Manifest)
	if p.groups[manifest] == nil {
		p.groups[manifest] = &group{manifest: manifest, version: version}
	}
	p.groups[manifest].observe(version)
	ctx, cancel := context.WithCancel(context.Background())
	slot := &Slot[S]{group: p.groups[manifest], cancelRestore: cancel, restored: make(chan struct{}), isRestoring: true}
	p.slots[slot] = struct{}{}
	p.counts.Restoring++
	slot.group.counts.Restoring++
	var deferralEnded <-chan struct{}
	if mayDefer {
		deferralEnded = p.deferRestoreLocked(slot)
	}
	p.goroutines.Go(func() {
		if deferralEnded != nil {
			<-deferralEnded
		}
		if p.restoreSandbox(ctx, slot, version) {
			slot.sandbox.WaitExit()
		}
		p.handleExit(slot)
	})
	return slot
}

func (p *Pool[S]) restoreSandbox(ctx context.Context, slot *Slot[S], version *wire.Version) bool {
	if slot.err = ctx.Err(); slot.err == nil {
		slot.sandbox, slot.err = p.config.Restore(ctx, version)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts.Restoring--
	slot.group.counts.Restoring--
	slot.isRestoring, slot.isAlive = false, slot.err == nil
	close(slot.restored)
	slot.bindClaimLocked()
	if slot.isAlive && slot.state == stateNone {
		slot.sandbox.Kill()
	} else if slot.isAlive && slot.state == stateIdle && !p.offerLocked(slot) {
		slot.rankIdleLocked()
		slot.sandbox.Freeze()
	}
	p.config.OnChange(slot.group.manifest)
	return slot.isAlive
}

// handleExit frees the slot at once, unless a run holds it.
func (p *Pool[S]) handleExit(slot *Slot[S]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot.isAlive, slot.isDead = false, true
	p.setExitingLocked(slot, false)
	if slot.state != stateRunning {
		p.removeLocked(slot)
	}
}

func (p *Pool[S]) makeIdleLocked(slot *Slot[S]) {
	if slot.isDead || slot.deferral != nil || slot.group.isRetired || !p.hasSlotLocked(slot) {
		p.removeLocked(slot)
		return
	}
	if p.offerLocked(slot) {
		return
	}
	p.setStateLocked(slot, stateIdle)
	if slot.isAlive {
		slot.sandbox.Freeze()
	}
	timeout := UnusedTimeout
	if slot.isUsed {
		timeout = IdleTimeout
	}
	slot.expiresAt = time.Now().Add(timeout)
	p.config.OnChange(slot.group.manifest)
}

func (p *Pool[S]) hasSlotLocked(slot *Slot[S]) bool {
	_, found := p.slots[slot]
	return found
}

// removeLocked kills the slot's sandbox. It does nothing for a slot that has been removed.
func (p *Pool[S]) removeLocked(slot *Slot[S]) {
	if !p.hasSlotLocked(slot) {
		return
	}
	delete(p.slots, slot)
	p.setStateLocked(slot, stateNone)
	slot.cancelRestore()
	p.endDeferralLocked(slot)
	if slot.isAlive {
		slot.sandbox.Kill()
		p.setExitingLocked(slot, slot.group.isCapped())
	}
	if slot.group.counts.Busy()+slot.group.counts.Idle == 0 {
		delete(p.groups, slot.group.manifest)
	}
	p.config.OnChange(slot.group.manifest)
}

func (p *Pool[S]) setStateLocked(slot *Slot[S], next state) {
	p.setPrewarmedLocked(slot, false)
	if next == stateIdle || next == stateNone {
		slot.leaveColdLocked()
	} else if slot.state == stateIdle && !slot.isUsed && p.mayDefer(slot.group.version) {
		slot.enterColdLocked()
	}
	if slot.state == stateIdle {
		p.idle.Remove(slot.poolElement)
		slot.group.idle.Remove(slot.groupElement)
	}
	if next == stateIdle {
		slot.poolElement, slot.groupElement = p.idle.PushBack(slot), slot.group.idle.PushBack(slot)
		slot.rankIdleLocked()
	}
	for _, counts := range []*Counts{&p.counts, &slot.group.counts} {
		counts.add(slot.state, -1)
		counts.add(next, 1)
	}
	slot.state = next
}

// rankIdleLocked orders group.idle, so that no run pays for a first one while a warm sandbox is idle.
func (s *Slot[S]) rankIdleLocked() {
	if s.isUsed {
		return
	}
	s.group.idle.MoveToFront(s.groupElement)
	for next := s.groupElement.Next(); !s.isRestoring && next != nil && next.Value.(*Slot[S]).isRestoring; next = s.groupElement.Next() {
		s.group.idle.MoveAfter(s.groupElement, next)
	}
}

func (p *Pool[S]) setPrewarmedLocked(slot *Slot[S], isPrewarmed bool) {
	if slot.isPrewarmed == isPrewarmed {
		return
	}
	delta := -1
	if slot.isPrewarmed = isPrewarmed; isPrewarmed {
		delta = 1
	}
	p.counts.Prewarmed += delta
	slot.group.counts.Prewarmed += delta
}

func (c *Counts) add(s state, delta int) {
	switch s {
	case stateReserved:
		c.Reserved += delta
	case stateRunning:
		c.Running += delta
	case stateIdle:
		c.Idle += delta
	}
}
