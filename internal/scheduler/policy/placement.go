package policy

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduler/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// HedgeDelay is the least time for which a reservation goes unacknowledged before a second host is asked.
	HedgeDelay = 6 * time.Millisecond
	// AckTimeout is how long a request waits for any acknowledgement. It is then answered with an
	// unacknowledged host, because a busy host is far more common than a dead one.
	AckTimeout = 10 * time.Millisecond
	// QueueTimeout is how long an accepted invocation waits in one cell for a slot.
	QueueTimeout = 250 * time.Millisecond

	recentAckPeriod      = 200 * time.Millisecond
	maxHostsPerPlacement = 4
	maxQueuedCount       = 16384
)

// The reasons for a refusal. Clients see them, and they label a metric.
const (
	ReasonNoSlot      = "no free slot"
	ReasonFairShare   = "the remaining slots are kept for other functions"
	ReasonCPUFeatures = "no host has the CPU features that the version needs"
	ReasonNoScheduler = "no scheduler with a host is reachable"
)

// placementRequest is one request from its arrival to its last acknowledgement.
type placementRequest struct {
	request *wire.PlaceRequest
	reply   func(*wire.PlaceResponse)
	// startedAt is when the request was last reserved from scratch or, while queued, when it was queued.
	startedAt time.Time
	// tried lists every host that was asked, and awaited those that have not answered.
	tried, awaited []*Host
	// restores is set if the host asked last had no idle sandbox.
	restores  bool
	isRestore map[*Host]bool
	hedged    bool
	answered  bool
}

// Place reserves a slot for a request. It calls reply, now or from a later method of the Cell, with a
// placement or a refusal. Before that it may call reply with a Queued response.
func (c *Cell) Place(request *wire.PlaceRequest, reply func(*wire.PlaceResponse), now time.Time) {
	p := &placementRequest{request: request, reply: reply, startedAt: now}
	c.fairness.recordArrival(p.request.Version.Function, c.slots, c.freeSlots, now)
	switch {
	case !request.Accepted && c.fairness.mustYield(p.request.Version.Function, c.slots, c.freeSlots, now):
		c.refuse(p, ReasonFairShare, now)
	case !c.reserve(p, now):
		c.queueOrRefuse(p, now)
	case isAckPredictable(p.awaited[0], now):
		c.grant(p, p.awaited[0])
	default:
		c.unanswered = append(c.unanswered, p)
	}
}

// isAckPredictable reports whether a host that was just sent a reservation will almost surely grant
// it, so that the answer need not wait a round trip. The reservation must be its only unacknowledged
// one, so a host that goes silent is given at most one invocation in this way.
func isAckPredictable(h *Host, now time.Time) bool {
	return len(h.unacknowledged) == 1 && h.freeSlots() > 0 && now.Sub(h.ackedAt) < recentAckPeriod
}

// Cancel frees a reservation that this cell has answered with.
func (c *Cell) Cancel(cancellation *wire.Cancellation) {
	for _, h := range c.hosts {
		if h.member.Epoch == cancellation.HostEpoch {
			h.commander.CancelReservation(cancellation.ReservationId)
		}
	}
}

// Tick hedges and answers overdue placements. The caller repeats it every
// few milliseconds for as long as NeedsTick is true.
func (c *Cell) Tick(now time.Time) {
	for _, p := range c.unanswered {
		age := now.Sub(p.startedAt)
		switch {
		case p.answered || len(p.awaited) == 0:
		case !p.hedged && age >= c.hedger.Delay() && c.hedge(p, now):
		case age >= AckTimeout:
			c.Counters.Unacknowledged++
			p.markAwaitedSilent()
			c.grant(p, slices.MaxFunc(p.awaited, func(a, b *Host) int { return a.heardAt.Compare(b.heardAt) }))
		}
	}
	c.unanswered = slices.DeleteFunc(c.unanswered, func(p *placementRequest) bool { return len(p.awaited) == 0 })
	for len(c.queued) > 0 && now.Sub(c.queued[0].startedAt) >= QueueTimeout {
		c.refuse(c.queued[0], ReasonNoSlot, now)
		c.queued = c.queued[1:]
	}
}

// NeedsTick reports whether a timeout is pending or the summary is out of date.
func (c *Cell) NeedsTick() bool {
	return c.changed || len(c.unanswered) > 0 || len(c.queued) > 0
}

// reserve asks the best host that p has not tried. It returns false if there is none.
func (c *Cell) reserve(p *placementRequest, now time.Time) bool {
	if c.freeSlots == 0 || len(p.tried) >= maxHostsPerPlacement {
		return false
	}
	v, excluded := c.placement.GetVersion(p.request.Version), c.listExcludedAddresses(p.request)
	// A host that failed the invocation, and then a silent one, is used only if there is no other.
	for maxRank := range 3 {
		isAllowed := func(h *Host) bool {
			return h.canStart(p.request.Version) && !slices.Contains(p.tried, h) && h.unacknowledged[p.request.ReservationId] == nil &&
				!slices.Contains(excluded, h.member.Address) && (p.request.Accepted || !c.isTakingOverflow(h)) &&
				max(countIf(slices.Contains(p.request.AvoidEpochs, h.member.Epoch)), 2*countIf(h.silent)) <= maxRank
		}
		for h, isRestore := range placement.ChooseHosts(v, c.hosts, isAllowed, now) {
			if p.isRestore == nil {
				p.isRestore = make(map[*Host]bool)
			}
			p.restores, p.isRestore[h] = isRestore, isRestore
			c.updateHost(h, func() { h.unacknowledged[p.request.ReservationId] = p })
			p.tried, p.awaited = append(p.tried, h), append(p.awaited, h)
			h.commander.Reserve(&wire.Reservation{Id: p.request.ReservationId, Version: p.request.Version, Peers: h.ListPeers(v)})
			return true
		}
	}
	return false
}

// listExcludedAddresses returns the request's exclusions, or none if they leave it no host to wait for.
func (c *Cell) listExcludedAddresses(request *wire.PlaceRequest) []string {
	if len(request.ExcludedAddresses) == 0 || !slices.ContainsFunc(c.hosts, func(h *Host) bool {
		return h.usableSlots() > 0 && placement.HasCPUFeatures(h.member.CpuFeatures, request.Version) && !slices.Contains(request.ExcludedAddresses, h.member.Address)
	}) {
		return nil
	}
	return request.ExcludedAddresses
}

// isTakingOverflow reports whether most hosts are short of CPU and h has maxOverflowCount restores
// already. It would otherwise get all of their traffic before it could report that it is short too.
func (c *Cell) isTakingOverflow(h *Host) bool {
	const maxOverflowCount = 8
	return c.isShortOfCPU() && h.restoringCount+len(h.unacknowledged) >= maxOverflowCount
}

// markAwaitedSilent makes later requests avoid the hosts that p still awaits.
func (p *placementRequest) markAwaitedSilent() {
	for _, h := range p.awaited {
		h.silent = true
	}
}

// hedge marks p's hosts as silent and asks another, within the hedge budget.
func (c *Cell) hedge(p *placementRequest, now time.Time) bool {
	p.hedged = true
	p.markAwaitedSilent()
	if !c.hedger.Spend() || !c.reserve(p, now) {
		return false
	}
	c.Counters.Hedged++
	return true
}

func (c *Cell) applyAck(h *Host, ack *wire.ReservationAck, now time.Time) {
	p := h.unacknowledged[ack.ReservationId]
	if p == nil {
		return
	}
	c.updateHost(h, func() { delete(h.unacknowledged, ack.ReservationId) })
	h.ReleasePending(c.placement.GetVersion(p.request.Version), p.isRestore[h])
	c.hedger.RecordAnswer(now.Sub(p.startedAt))
	if ack.Granted {
		h.ackedAt = now
	} else {
		h.ackedAt = time.Time{}
		c.Counters.Rejected++
	}
	if p.answered {
		return
	}
	if ack.Granted {
		c.grant(p, h)
		return
	}
	p.awaited = slices.DeleteFunc(p.awaited, func(other *Host) bool { return other == h })
	if len(p.awaited) == 0 && !c.reserve(p, now) {
		c.queueOrRefuse(p, now)
	}
}

// grant answers p with the winner and cancels its other reservations.
func (c *Cell) grant(p *placementRequest, winner *Host) {
	for _, h := range p.awaited {
		if h != winner {
			h.commander.CancelReservation(p.request.ReservationId)
		}
	}
	p.answered, p.awaited = true, nil
	c.Counters.Placed++
	p.reply(&wire.PlaceResponse{
		ReservationId: p.request.ReservationId,
		Placement: &wire.Placement{
			Host:          winner.member.Name,
			Address:       winner.member.Address,
			HostEpoch:     winner.member.Epoch,
			Cell:          c.name,
			ReservationId: p.request.ReservationId,
			Restores:      p.restores,
		},
	})
}

func (c *Cell) refuse(p *placementRequest, reason string, now time.Time) {
	p.answered = true
	c.Counters.Refused++
	p.reply(&wire.PlaceResponse{
		ReservationId: p.request.ReservationId,
		RefusalReason: reason,
		RetryAfterMs:  uint32(c.estimateRetryAfter(now).Milliseconds()),
	})
}

// queueOrRefuse refuses a new arrival, and queues an accepted invocation for the next free slot.
func (c *Cell) queueOrRefuse(p *placementRequest, now time.Time) {
	if !p.request.Accepted || len(p.tried) >= maxHostsPerPlacement || len(c.queued) >= maxQueuedCount {
		c.refuse(p, ReasonNoSlot, now)
		return
	}
	// The copy leaves the original, which has no awaited host, for Tick to drop from unanswered.
	c.queued = append(c.queued, &placementRequest{request: p.request, reply: p.reply, startedAt: now, tried: p.tried})
	p.reply(&wire.PlaceResponse{ReservationId: p.request.ReservationId, Queued: true})
}

// placeQueued runs whenever slots may have been freed, so a new arrival never sees a slot that a
// queued invocation could take.
func (c *Cell) placeQueued(now time.Time) {
	if c.freeSlots == 0 {
		return
	}
	c.queued = slices.DeleteFunc(c.queued, func(p *placementRequest) bool {
		if !c.reserve(p, now) {
			return false
		}
		p.startedAt = now
		c.unanswered = append(c.unanswered, p)
		return true
	})
}
