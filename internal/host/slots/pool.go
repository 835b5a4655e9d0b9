// Package slots decides which sandboxes a host runs. It enforces the capacity, even if a scheduler's
// view of it is stale.
//
// A slot holds one sandbox from the start of its restore. It is busy (reserved or running) or idle:
//
//	Reserve -> reserved -> Claim -> running -> Free -> idle -> Reserve or Claim ...
//
// A scheduler reserves only for a credit that needs a restore, so that the restore overlaps the commit.
//
// Busy and idle slots together never exceed the capacity. New work evicts the oldest idle slot.
package slots

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/expiring"
	"github.com/burst-runtime/burst/internal/scheduling/decay"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// ReservationTimeout is how long a reservation waits for its release.
	ReservationTimeout = policy.CreditTimeout
	// IdleTimeout is how long a sandbox that has run an invocation waits for another.
	IdleTimeout = 5 * time.Minute
	// UnusedTimeout is how long the sandbox of an abandoned reservation waits for another.
	UnusedTimeout = 5 * time.Second

	// Slots are scarce while at most scarceSlotCount and one in scarceSlotDivisor are free, and a version's
	// idle sandboxes while it has at most scarceIdleCount.
	scarceSlotCount, scarceSlotDivisor, scarceIdleCount = 8, 8, 2

	// A reservation that arrives later than this after its claim takes a slot until it expires.
	settledGeneration = ReservationTimeout
	maxSettledCount   = 100_000
)

// Sandbox is the part of a sandbox that the pool controls.
type Sandbox interface {
	// Kill does not block.
	Kill()
	// Freeze keeps the sandbox from running until its next invocation. It does not block.
	Freeze()
	// WaitExit returns when the sandbox is dead. The pool calls it once.
	WaitExit()
}

// Config configures a Pool.
type Config[S Sandbox] struct {
	Capacity int
	// Restore starts a sandbox. It runs in a goroutine of its own.
	Restore func(ctx context.Context, version *wire.Version) (S, error)
	// CountFreeCPUs, if set, lets restores wait for warm sandboxes.
	CountFreeCPUs func() int
	// The callbacks below are called with the pool locked. OnChange follows a change of a version's counts.
	OnChange func(manifest chunk.Hash)
	// OnSettle, if set, follows the claim or cancellation of a credit, with or without a reservation.
	OnSettle func(reservationID uint64)
	// OnScarceSlotFreed, if set, follows an OnChange whose delay could cause a refusal or a needless restore.
	OnScarceSlotFreed func()
}

// Counts describes all slots or those of one version. Restoring slots are also busy or idle, and prewarmed ones idle.
type Counts struct {
	Reserved, Running, Idle, Restoring, Prewarmed int
	// Exiting counts sandboxes that have no slot any more. Only GetVersionCounts sets it, and only for a capped function.
	Exiting int
}

// Busy returns the number of slots that new work cannot take.
func (c Counts) Busy() int { return c.Reserved + c.Running }

// Pool is safe for concurrent use. Every Version passed to it must have a well-formed manifest hash.
type Pool[S Sandbox] struct {
	config     Config[S]
	goroutines sync.WaitGroup

	mutex         sync.Mutex
	counts        Counts
	slots         map[*Slot[S]]struct{}
	groups        map[chunk.Hash]*group
	reservations  map[uint64]*Slot[S]
	exitingCounts map[chunk.Hash]int
	// idle holds every idle slot, oldest first.
	idle list.List
	// deferred holds the slots whose restores have yet to begin. isPolling is set while a goroutine serves them.
	deferred  map[*Slot[S]]struct{}
	isPolling bool
	// settled holds the IDs of claimed and cancelled reservations, which Reserve may still repeat.
	settled   expiring.Map[uint64, struct{}]
	rotatedAt time.Time
}

// group is the slots of one version.
type group struct {
	manifest chunk.Hash
	// version has the highest generation under which the manifest has been used.
	version *wire.Version
	// isRetired keeps the slots from becoming idle.
	isRetired bool
	counts    Counts
	// idle holds the idle slots: those still restoring, then the unused ones, then the warm ones with the most recently used
	// last. unbound holds the claims whose slots are restoring, oldest first.
	idle, unbound list.List
	// cold holds the busy slots from the start of their restore to the end of their first run, oldest first. coldTime is
	// set by SetColdTime.
	cold     list.List
	coldTime time.Duration
	// coldChangedAt is when the first of those slots began, or a later run freed a warm sandbox.
	coldChangedAt time.Time
	deferredCount int
	// freed counts the runs that have left a warm sandbox, and served also the first runs that have begun.
	freed, served decay.Sum
}

// New returns an empty pool.
func New[S Sandbox](config Config[S]) *Pool[S] {
	return &Pool[S]{
		config: config, slots: map[*Slot[S]]struct{}{}, groups: map[chunk.Hash]*group{}, reservations: map[uint64]*Slot[S]{},
		settled: expiring.Map[uint64, struct{}]{Limit: maxSettledCount}, rotatedAt: time.Now(), exitingCounts: map[chunk.Hash]int{},
		deferred: map[*Slot[S]]struct{}{},
	}
}

// Reserve takes an idle sandbox of version beyond promisedIdleCount, or starts a restore, if a slot is free. A
// repeated ID takes no second slot, even after its Claim or Cancel.
func (p *Pool[S]) Reserve(reservationID uint64, version *wire.Version, promisedIdleCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isSettled := p.settled.Get(reservationID); isSettled || p.reservations[reservationID] != nil {
		return
	}
	if slot := p.takeSlotLocked(version, promisedIdleCount); slot != nil {
		p.setStateLocked(slot, stateReserved)
		slot.expiresAt = time.Now().Add(ReservationTimeout)
		p.reservations[reservationID] = slot
		p.config.OnChange(slot.group.manifest)
	}
}

// Cancel abandons a reservation that has not been claimed.
func (p *Pool[S]) Cancel(reservationID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slot := p.settleLocked(reservationID); slot != nil && slot.group.isCapped() && !slot.isUsed {
		p.removeLocked(slot) // The scheduler no longer counts it.
	} else if slot != nil {
		p.makeIdleLocked(slot)
	}
}

// Prewarm ensures that version has count unused idle sandboxes, and keeps them for hold. It evicts the idle
// sandboxes that no prewarm holds. It returns the slots.
func (p *Pool[S]) Prewarm(version *wire.Version, count int, hold time.Duration) []*Slot[S] {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var prewarmed []*Slot[S]
	if group := p.groups[chunk.Hash(version.Manifest)]; group != nil {
		group.observe(version)
		if group.isRetired {
			return nil
		}
		for element := group.idle.Front(); element != nil && len(prewarmed) < count; element = element.Next() {
			if slot := element.Value.(*Slot[S]); !slot.isUsed {
				p.setPrewarmedLocked(slot, true)
				prewarmed = append(prewarmed, slot)
			}
		}
	}
	for element := p.idle.Front(); element != nil && len(p.slots)+count-len(prewarmed) > p.config.Capacity; {
		slot := element.Value.(*Slot[S])
		if element = element.Next(); !slot.isPrewarmed {
			p.removeLocked(slot)
		}
	}
	for len(prewarmed) < count && len(p.slots) < p.config.Capacity {
		slot := p.startSlotLocked(version, false)
		p.makeIdleLocked(slot)
		prewarmed = append(prewarmed, slot)
	}
	for _, slot := range prewarmed {
		slot.expiresAt = time.Now().Add(hold)
		p.setPrewarmedLocked(slot, slot.state == stateIdle)
	}
	p.config.OnChange(chunk.Hash(version.Manifest))
	return prewarmed
}

// Expire abandons the reservations and kills the idle sandboxes that have expired at now.
func (p *Pool[S]) Expire(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for reservationID, slot := range p.reservations {
		if now.After(slot.expiresAt) {
			p.makeIdleLocked(p.settleLocked(reservationID))
		}
	}
	for slot := range p.slots {
		if slot.state == stateIdle && now.After(slot.expiresAt) {
			p.removeLocked(slot)
		}
	}
	if now.Sub(p.rotatedAt) > settledGeneration {
		p.settled.Rotate()
		p.rotatedAt = now
	}
}

// EvictIdle kills up to count idle sandboxes, oldest first.
func (p *Pool[S]) EvictIdle(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for range min(count, p.idle.Len()) {
		p.removeLocked(p.idle.Front().Value.(*Slot[S]))
	}
}

// Reset kills every sandbox and forgets every reservation.
func (p *Pool[S]) Reset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.reservations)
	for slot := range p.slots {
		p.removeLocked(slot)
	}
}

// Close kills every sandbox, refuses further work, and waits until all have exited.
func (p *Pool[S]) Close() {
	p.mutex.Lock()
	p.config.Capacity = 0
	p.mutex.Unlock()
	p.Reset()
	p.goroutines.Wait()
}

// GetCounts returns the counts of all slots.
func (p *Pool[S]) GetCounts() Counts {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.counts
}

// GetVersionCounts returns the counts of one version's slots.
func (p *Pool[S]) GetVersionCounts(manifest chunk.Hash) (counts Counts) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if group := p.groups[manifest]; group != nil {
		counts = group.counts
	}
	counts.Exiting = p.exitingCounts[manifest]
	return counts
}

// GetVersion returns nil for a version that has no slot.
func (p *Pool[S]) GetVersion(manifest chunk.Hash) *wire.Version {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if group := p.groups[manifest]; group != nil {
		return group.version
	}
	return nil
}

// CountRuns returns the number of running slots of each version that has any.
func (p *Pool[S]) CountRuns() map[*wire.Version]int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	runCounts := map[*wire.Version]int{}
	for _, group := range p.groups {
		if group.counts.Running > 0 {
			runCounts[group.version] = group.counts.Running
		}
	}
	return runCounts
}

// ListVersions returns the versions that have a slot.
func (p *Pool[S]) ListVersions() (manifests []chunk.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for manifest := range p.groups {
		manifests = append(manifests, manifest)
	}
	return manifests
}

// settleLocked ends a reservation and returns its slot, or nil if there is no such reservation.
func (p *Pool[S]) settleLocked(reservationID uint64) *Slot[S] {
	slot := p.reservations[reservationID]
	delete(p.reservations, reservationID)
	p.settled.Set(reservationID, struct{}{})
	if p.config.OnSettle != nil {
		p.config.OnSettle(reservationID)
	}
	return slot
}

// takeSlotLocked returns the most recently idle slot of version, a new slot, or nil.
func (p *Pool[S]) takeSlotLocked(version *wire.Version, promisedIdleCount int) *Slot[S] {
	if p.counts.Busy() >= p.config.Capacity {
		return nil
	}
	if len(p.slots) >= p.config.Capacity { // A restore could evict a promised sandbox.
		promisedIdleCount = 0
	}
	if group := p.groups[chunk.Hash(version.Manifest)]; group != nil && group.idle.Len() > promisedIdleCount {
		group.observe(version)
		return group.idle.Back().Value.(*Slot[S])
	}
	if len(p.slots) >= p.config.Capacity {
		p.removeLocked(p.idle.Front().Value.(*Slot[S]))
	}
	return p.startSlotLocked(version, p.mayDefer(version))
}
