package policy

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/decay"
)

// A zone may get maxZoneExcess credits beyond its share of those that a pool has requested in zoneWindow. Sparse traffic
// therefore stays where its version is warm, and the loss of a zone interrupts only its share of a surge.
const (
	zoneWindow    = 2 * time.Second
	maxZoneExcess = 8
)

// zoneUsage is one zone's part of a pool's requests.
type zoneUsage struct {
	zone     string
	requests decay.Sum
	// These are scratch space for preferZonesWithinShare.
	slots        int
	requestCount float64
}

// getZoneUsage returns a pointer that is valid until the next call.
func (p *pool) getZoneUsage(zone string) *zoneUsage {
	index := slices.IndexFunc(p.zones, func(usage zoneUsage) bool { return usage.zone == zone })
	if index < 0 {
		index, p.zones = len(p.zones), append(p.zones, zoneUsage{zone: zone})
	}
	return &p.zones[index]
}

// preferZonesWithinShare removes the candidates of each zone that exceeds its share, which is that of the candidates' slots.
func (f *Fleet) preferZonesWithinShare(p *pool, now time.Time) {
	if !slices.ContainsFunc(f.candidates, func(c candidate) bool { return c.cell.zone != f.candidates[0].cell.zone }) {
		return
	}
	for index := range p.zones {
		p.zones[index].slots = 0
	}
	totalSlots, totalCount := 0, 0.0
	for _, c := range f.candidates {
		usage := p.getZoneUsage(c.cell.zone)
		if usage.slots == 0 {
			usage.requestCount = usage.requests.GetSum(zoneWindow, now)
			totalCount += usage.requestCount
		}
		usage.slots, totalSlots = usage.slots+int(c.cell.summary.Slots), totalSlots+int(c.cell.summary.Slots)
	}
	f.preferCandidates(func(cell *cellEstimate) bool {
		usage := p.getZoneUsage(cell.zone)
		return usage.requestCount <= totalCount*float64(usage.slots)/float64(totalSlots)+maxZoneExcess
	})
}

// preferCandidates keeps the candidates for whose cells isPreferred is true, or all if there are none.
func (f *Fleet) preferCandidates(isPreferred func(*cellEstimate) bool) {
	if slices.ContainsFunc(f.candidates, func(c candidate) bool { return isPreferred(c.cell) }) {
		f.candidates = slices.DeleteFunc(f.candidates, func(c candidate) bool { return !isPreferred(c.cell) })
	}
}

// checkSilence sets isSilent while every working host of a zone's cell is suspected. One silent host has the others probed, so that the
// loss of the zone is known after two timeouts, and not after a credit for each of its hosts.
func (c *Cell) checkSilence(now time.Time) {
	isSuspected := func(h *Host) bool { return h.health.IsSuspected(now) && h.IsWorking() }
	isSilent := len(c.hosts) > 0 && c.hosts[0].Member.Zone != "" && slices.ContainsFunc(c.hosts, isSuspected)
	if isSilent {
		for _, h := range c.hosts {
			if h.IsWorking() && !isSuspected(h) {
				isSilent = false
				h.expectReport(nil, now)
			}
		}
	}
	if isSilent != c.isSilent {
		c.isSilent, c.isChanged = isSilent, true
	}
}
