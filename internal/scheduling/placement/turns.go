package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// A fleet that has grown lacks thousands of copies, which come from a few stores and old hosts. Its hosts therefore take turns
// to store ahead, and the others are paused. A turn ends with a stored version, so the rate is what those sources deliver. Hosts
// that fetch the same version share a turn, because its chunks then leave the source once. See journal/placement-in-the-sale.md.
const (
	// fleetTurnCount is divided among the cells, each of which has at least minTurnCount.
	fleetTurnCount, minTurnCount = 96, 2
	// After turnTimeout without a stored version, a host needs no turn for those that it then lacks. It may have no room for them.
	turnTimeout = 30 * time.Second
	// A pause expires, so that it does not outlast a scheduler that fails. It is renewed after half of pauseDuration.
	pauseDuration = 10 * time.Second
	// Moved home copies wait for a surge, and the cluster is not fully replicated without them. Surges that follow each other
	// therefore pause a large fleet for at most maxSurgePause.
	maxSurgePause = 45 * time.Second
)

// copyClass orders the hosts that wait for a turn.
type copyClass int

const (
	copyClassNone copyClass = iota
	copyClassFurther
	// The second home copy of a version can come from the first.
	copyClassSecondHome
	copyClassFirstHome
	copyClassLost
)

// storingState is one host's part of the turns.
type storingState struct {
	// nextKey and nextClass describe the first version of the plan that the host lacks, while isNextKnown is set.
	nextKey     VersionKey
	nextClass   copyClass
	isNextKnown bool
	// turnRenewedAt is when the host got its turn or last stored a version in it. It is zero without a turn.
	turnRenewedAt time.Time
	// abandoned holds the planned versions that a turn has not brought.
	abandoned   map[VersionKey]bool
	pausedUntil time.Time
}

func (h *Host) hasTurn() bool { return !h.turnRenewedAt.IsZero() }

// usesTurns is false in a fleet so small that all hosts may store at once.
func (p *Planner) usesTurns() bool { return p.fleetHostCount > fleetTurnCount }

func (h *Host) needsTurn() bool { return h.cell.planner.usesTurns() && !h.hasTurn() }

// listMissingEntries returns the entries to store ahead that the host has not reported.
func (h *Host) listMissingEntries() (entries []*wire.PlanEntry) {
	for key, entry := range h.planned {
		if entry.Level == wire.PlanLevel_PLAN_LEVEL_STORED && !h.abandoned[key] && !h.cell.versions[key].getHolding(h).isStored() {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b *wire.PlanEntry) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), slices.Compare(a.Version.Manifest, b.Version.Manifest))
	})
	return entries
}

// updateNext returns its work.
func (h *Host) updateNext(now time.Time) (work int) {
	if h.hasTurn() && now.Sub(h.turnRenewedAt) >= turnTimeout {
		for _, entry := range h.listMissingEntries() {
			h.abandoned[KeyOf(entry.Version.Manifest)] = true
		}
		h.isNextKnown = false
	}
	if h.isNextKnown {
		return 1
	}
	h.isNextKnown, h.nextClass = true, copyClassNone
	for index, entry := range h.listMissingEntries() {
		if index == 0 {
			h.nextKey, h.nextClass = KeyOf(entry.Version.Manifest), copyClassFurther+copyClass(entry.Priority) // A home copy's is 1 or 2.
		}
		if entry.IsAwaited && h.cell.planner.getFunction(entry.Version.Function).hasLostHomeCopy {
			h.nextClass = copyClassLost
		}
	}
	return len(h.planned) + 1
}

// recordStoredChange follows a report that the host has gained or lost a version.
func (h *Host) recordStoredChange(key VersionKey, now time.Time) {
	if delete(h.abandoned, key); h.planned[key] == nil {
		return
	}
	if h.isNextKnown = false; h.hasTurn() {
		h.turnRenewedAt = now
		h.cell.planner.OnChange()
	}
}

// planTurns pauses and resumes storing ahead, and returns its work. A surge pauses it in every cell, because its chunks pass
// through other cells and the stores, and a host's own pacer cannot see what that costs the faults of others.
func (c *Cell) planTurns(now time.Time) (work int) {
	p := c.planner
	if !p.usesTurns() {
		for _, h := range c.hosts {
			h.setPaused(p.demand.isSurging, now)
			h.setTurn(false, now)
		}
		return len(c.hosts)
	}
	isSurging := p.demand.isSurging && now.Sub(p.demand.surgeBeganAt) < maxSurgePause
	var waiting []*Host
	for _, h := range c.hosts {
		if work += h.updateNext(now); h.nextClass == copyClassLost || h.nextClass > copyClassNone && !isSurging {
			waiting = append(waiting, h)
		} else {
			h.setPaused(isSurging, now)
			h.setTurn(false, now)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *Host) int {
		return cmp.Or(cmp.Compare(b.nextClass, a.nextClass), countIf(b.hasTurn())-countIf(a.hasTurn()))
	})
	turnCount := max(minTurnCount, int(math.Round(fleetTurnCount*float64(len(c.hosts))/float64(p.fleetHostCount))))
	var fetchedKeys []VersionKey
	for _, h := range waiting {
		if len(fetchedKeys) < turnCount && !slices.Contains(fetchedKeys, h.nextKey) {
			fetchedKeys = append(fetchedKeys, h.nextKey)
		}
		hasTurn := slices.Contains(fetchedKeys, h.nextKey)
		h.setPaused(!hasTurn || isSurging, now)
		h.setTurn(hasTurn, now)
	}
	return work
}

// setTurn also updates the entries that depend on the turn, and gives the missing ones their present holders.
func (h *Host) setTurn(hasTurn bool, now time.Time) {
	if hasTurn == h.hasTurn() {
		return
	}
	if h.turnRenewedAt = (time.Time{}); hasTurn {
		h.turnRenewedAt = now
	}
	for _, entry := range h.listMissingEntries() {
		if hasTurn || entry.IsAwaited {
			h.sendPlanEntry(h.cell.planner.getFunction(entry.Version.Function), entry.Version)
		}
	}
}

func (h *Host) setPaused(isPaused bool, now time.Time) {
	duration := time.Millisecond // A shorter pause replaces a longer one.
	if isPaused {
		duration = pauseDuration
	}
	if remaining := h.pausedUntil.Sub(now); isPaused && remaining <= pauseDuration/2 || !isPaused && remaining > duration {
		h.pausedUntil = now.Add(duration)
		h.Commander.Send(&wire.HostCommands{PauseStoringMs: uint32(duration.Milliseconds())})
	}
}
