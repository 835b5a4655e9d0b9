package policy

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduler/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// Options tunes a Cell or a Fleet. The zero value is the production setting.
type Options struct {
	placement.Options
	// DisableReserveAhead reserves a slot only when an invocation has arrived. It saves the restores
	// that are left over when a burst ends, and adds up to two round trips and a restore to each start
	// of the burst; see journal/reserving-ahead.md. Set it only to measure that difference.
	DisableReserveAhead bool
}

// Commander sends commands to one host, in order. Its methods must not call back into the Cell.
type Commander interface {
	Reserve(*wire.Reservation)
	CancelReservation(reservationID uint64)
	placement.Commander
}

// Counters are a Cell's totals since it was created.
type Counters struct {
	Placed, Refused, Hedged, Unacknowledged, Rejected uint64
}

// Cell is a scheduler's soft state for one cell, rebuilt from the hosts' reports.
type Cell struct {
	Counters Counters

	name  string
	hosts []*Host
	// slots and freeSlots are the sums of Host.usableSlots and Host.freeSlots.
	slots, freeSlots int
	// congestedCount counts the hosts that report a start capacity, or that are exhausted while they restore.
	congestedCount int

	placement    *placement.Cell
	changed      bool
	summarizedAt time.Time

	// unanswered holds the placements that await an acknowledgement, and queued the accepted
	// invocations that await a slot. Both are in arrival order.
	unanswered, queued []*placementRequest
	hedger             Hedger

	fairness fairness
	drained  decayingCount
}

// Host is one host's session with a Cell.
type Host struct {
	*placement.Host
	member    *wire.Member
	commander Commander
	draining  bool

	busyCount, restoringCount int
	exhausted                 bool
	// fault says why the host cannot start any sandbox.
	fault string
	// startCapacity is the number of further reservations that the host has the CPU for, or zero for any.
	startCapacity int
	// ackedAt is when the host last granted a reservation, unless it has rejected one since.
	ackedAt, heardAt time.Time
	// silent is set when an acknowledgement is overdue, and cleared by the next report.
	silent bool

	unacknowledged map[uint64]*placementRequest
}

func (h *Host) usedSlots() int { return h.busyCount + len(h.unacknowledged) }

func (h *Host) usableSlots() int {
	if h.draining || h.fault != "" {
		return 0
	}
	return int(h.member.Slots)
}

func (h *Host) freeSlots() int {
	if h.exhausted {
		return 0
	}
	count := h.usableSlots() - h.usedSlots()
	if h.startCapacity > 0 {
		count = min(count, h.startCapacity-len(h.unacknowledged))
	}
	return max(0, count)
}

func (h *Host) isCongested() bool {
	return !h.draining && (h.startCapacity > 0 || h.exhausted && h.restoringCount > 0)
}

// canStart reports whether the host has a free slot and the CPU features that a version needs.
func (h *Host) canStart(v *wire.Version) bool {
	return h.freeSlots() > 0 && placement.HasCPUFeatures(h.member.CpuFeatures, v)
}

// NewCell returns a cell without hosts.
func NewCell(name string, planner *placement.Planner) *Cell {
	c := &Cell{
		name:      name,
		placement: planner.GetCell(name),
		hedger:    NewHedger(HedgeDelay),
		fairness:  newFairness(),
		drained:   decayingCount{window: time.Second},
	}
	c.placement.OnBusyChange = c.fairness.addBusy
	return c
}

// AddHost starts a session. The caller passes the host's first report to ApplyReport next.
func (c *Cell) AddHost(member *wire.Member, commander Commander) *Host {
	h := &Host{
		Host:           c.placement.AddHost(member, commander),
		member:         member,
		commander:      commander,
		draining:       member.Draining,
		exhausted:      true,
		unacknowledged: make(map[uint64]*placementRequest),
	}
	c.hosts = append(c.hosts, h)
	c.slots += h.usableSlots()
	c.changed = true
	return h
}

// RemoveHost ends a session and moves the placements that were waiting for that host.
func (c *Cell) RemoveHost(h *Host, now time.Time) {
	c.SetDraining(h, true)
	c.hosts = slices.DeleteFunc(c.hosts, func(other *Host) bool { return other == h })
	for _, p := range slices.Clone(c.unanswered) {
		if h.unacknowledged[p.request.ReservationId] == p {
			c.applyAck(h, &wire.ReservationAck{ReservationId: p.request.ReservationId}, now)
		}
	}
	h.Remove()
}

// SetDraining stops or resumes placements on a host.
func (c *Cell) SetDraining(h *Host, draining bool) {
	if h.draining != draining {
		c.updateHost(h, func() { h.draining = draining })
		h.Host.SetDraining(draining)
	}
}

// ApplyReport takes in a host's report, and gives the slots that it frees to queued invocations.
func (c *Cell) ApplyReport(h *Host, report *wire.HostReport, now time.Time) {
	h.Host.ApplyReport(report, now)
	h.heardAt, h.silent = now, false
	if drainedCount := h.busyCount + len(report.Acks) - int(report.Load.GetBusyCount()); drainedCount > 0 {
		c.drained.add(float64(drainedCount), now)
	}
	c.updateHost(h, func() {
		h.busyCount = int(report.Load.GetBusyCount())
		h.restoringCount = int(report.Load.GetRestoringCount())
		h.exhausted, h.fault = report.Load.GetExhausted(), report.Load.GetFault()
		h.startCapacity = int(report.Load.GetStartCapacity())
	})
	for _, ack := range report.Acks {
		c.applyAck(h, ack, now)
	}
	c.placeQueued(now)
}

// updateHost runs change and keeps the cell's slot totals equal to the sums over its hosts.
func (c *Cell) updateHost(h *Host, change func()) {
	c.slots -= h.usableSlots()
	c.freeSlots -= h.freeSlots()
	c.congestedCount -= countIf(h.isCongested())
	change()
	c.congestedCount += countIf(h.isCongested())
	c.fairness.isShortOfCPU = c.isShortOfCPU()
	c.slots += h.usableSlots()
	c.freeSlots += h.freeSlots()
	c.changed = true
}

func (c *Cell) isShortOfCPU() bool { return 2*c.congestedCount > len(c.hosts) }

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
