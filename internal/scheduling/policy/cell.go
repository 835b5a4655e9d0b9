package policy

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/peerhealth"
	"github.com/burst-runtime/burst/internal/scheduling/decay"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// ReportDelay is how long a host may hold back a report to a scheduler that grants its credits.
	ReportDelay = 10 * time.Millisecond
	// probeInterval is how old a host's last report may be before a credit for it is accompanied by a probe.
	probeInterval = 5 * ReportDelay
	// maxSilence bounds the adaptive timeouts of hosts and schedulers.
	maxSilence = 500 * time.Millisecond
)

// Counters are a Cell's totals of credits since it was created.
type Counters struct {
	Granted, Refused, Returned, Expired uint64
}

// Cell is a scheduler's soft state for one cell, rebuilt from the hosts' reports.
type Cell struct {
	Counters Counters

	name      string
	placement *placement.Cell
	hosts     []*Host
	// total is the sum of the hosts' capacity.
	total capacity

	// credits holds those from firstCreditID on, in the order of their IDs and expiry. The first is unsettled.
	credits       []credit
	firstCreditID uint64
	// queued holds the requests of accepted invocations that await a slot, oldest first.
	queued []queuedRequest
	// backlogs holds the requests for invocations of the backlog, none of them empty.
	backlogs []*backlogQueue
	// waitingFunctions has the keys of waitingUntil, which noteWaitingRequest sets.
	waitingFunctions functionCounts
	waitingUntil     map[string]time.Time
	// exemptFunctions includes those whose only slot is from takeExemption.
	exemptFunctions []*function
	// refusedAt is when an arrival or a call last lacked a slot or a CPU.
	refusedAt time.Time
	shares    shares
	// announcedAt has the functions for which announceRestores is in effect.
	announcedAt map[string]time.Time

	// isSilent is CellSummary.IsSilent.
	isSilent bool
	// isChanged is set while the last summary is out of date.
	isChanged    bool
	summarizedAt time.Time
	// drained counts the slots that have become free.
	drained decay.Sum
}

// capacity is what a host or a cell has, less its unsettled credits.
type capacity struct {
	slots, freeSlots int
	freeBytes        int64
}

func (c *capacity) add(other capacity, sign int) {
	c.slots, c.freeSlots = c.slots+sign*other.slots, c.freeSlots+sign*other.freeSlots
	c.freeBytes += int64(sign) * other.freeBytes
}

// hasMemoryFor lets no estimate keep a function from an empty host.
func (c *capacity) hasMemoryFor(bytes int64) bool {
	return c.freeBytes >= bytes || c.freeSlots == c.slots && c.freeBytes > 0
}

// Host is one host's session with a Cell.
type Host struct {
	*placement.Host
	reportedAt time.Time
	// isReportDue is set from a command until the next report.
	isReportDue bool
	health      peerhealth.Detector

	// These sum the unsettled credits.
	creditCount int
	creditBytes int64
}

func (h *Host) getCapacity() capacity {
	if h.IsDraining {
		return capacity{}
	}
	return h.getCapacityIgnoringDrain()
}

func (h *Host) getCapacityIgnoringDrain() capacity {
	if !h.IsWorking() {
		return capacity{}
	}
	slots := int(h.Member.Slots)
	if h.Load.IsSuspended {
		return capacity{slots: slots}
	}
	return capacity{
		slots:     slots,
		freeSlots: max(0, slots-int(h.Load.BusyCount)-h.creditCount),
		freeBytes: max(0, int64(h.Load.FreeMemoryBytes)-h.creditBytes),
	}
}

// NewCell returns a cell without hosts. firstCreditID must be random and leave room to count upwards, because
// hosts tell the credits of different schedulers apart by their IDs alone.
func NewCell(name string, hosts *placement.Cell, firstCreditID uint64) *Cell {
	c := &Cell{name: name, placement: hosts, firstCreditID: firstCreditID, shares: newShares(), announcedAt: map[string]time.Time{}, waitingUntil: map[string]time.Time{}}
	hosts.OnBusyChange = c.shares.addBusy
	return c
}

// AddHost starts a session. The caller passes the host's first report to ApplyReport next.
func (c *Cell) AddHost(member *wire.Member, commander placement.Commander) *Host {
	h := &Host{Host: c.placement.AddHost(member, commander), health: peerhealth.Detector{MinTimeout: 3 * ReportDelay, MaxTimeout: maxSilence}}
	c.hosts = append(c.hosts, h)
	return h
}

// RemoveHost ends a session.
func (c *Cell) RemoveHost(h *Host) {
	c.updateHost(h, h.Remove)
	c.hosts = slices.DeleteFunc(c.hosts, func(other *Host) bool { return other == h })
}

// SetDraining stops or resumes credits for a host.
func (c *Cell) SetDraining(h *Host, isDraining bool) {
	if h.IsDraining != isDraining {
		c.updateHost(h, func() { h.SetDraining(isDraining) })
	}
}

// ApplyReport takes in a host's report, and gives the slots that it frees to queued requests.
func (c *Cell) ApplyReport(h *Host, report *wire.HostReport, now time.Time) {
	h.reportedAt, h.isReportDue = now, false
	h.health.ObserveMessage(now)
	freeSlots := c.total.freeSlots
	for _, id := range report.SettledCreditIds {
		c.settleCredit(id)
	}
	c.updateHost(h, func() { h.ApplyReport(report, now) })
	for _, estimate := range report.MemoryEstimates {
		c.shares.setMemoryEstimate(estimate.Function, int64(estimate.Bytes), now)
	}
	if drainedCount := c.total.freeSlots - freeSlots; drainedCount > 0 {
		c.drained.Add(float64(drainedCount), time.Second, now)
	}
	c.serveQueued(now)
}

// updateHost runs change and keeps the cell's total equal to the sum over its hosts.
func (c *Cell) updateHost(h *Host, change func()) {
	c.total.add(h.getCapacity(), -1)
	change()
	c.total.add(h.getCapacity(), 1)
	c.isChanged = true
}

// expectReport is called for each credit. A reservation asks for a report anyway, and a host that has
// reported lately needs no probe, so a busy host gets no message for a reuse.
func (h *Host) expectReport(reservation *wire.Reservation, now time.Time) {
	switch {
	case reservation != nil:
		h.Commander.Send(&wire.HostCommands{Reservations: []*wire.Reservation{reservation}})
	case !h.isReportDue && now.Sub(h.reportedAt) > probeInterval:
		h.Commander.Send(&wire.HostCommands{IsProbe: true})
	default:
		return
	}
	h.isReportDue = true
	h.health.ExpectMessage(now)
}
