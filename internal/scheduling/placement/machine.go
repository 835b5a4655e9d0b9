package placement

import (
	"net"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A further copy of a version on one machine adds slots, but no core and no link. Without the demand for them, a
	// machine's hosts therefore join sets only until they have residentSlotsPerCore, about what a surge can use.
	residentSlotsPerCore = 96
	// maxStolenShare bounds the slowdown that is attributed to the hypervisor.
	maxStolenShare = 0.9
)

// machine is the hosts whose addresses differ only in the port. They share its cores, its link and its disk.
type machine struct {
	// hostCount covers all cells, and replicaCount the sets of this planner.
	hostCount, replicaCount int
}

// SetHosts takes in the hosts of the member view.
func (p *Planner) SetHosts(members []*wire.Member) {
	isUsed := make(map[*machine]bool)
	for _, c := range p.cells {
		for _, h := range c.hosts {
			isUsed[h.machine] = true
		}
	}
	for name, m := range p.machines {
		if m.hostCount = 0; !isUsed[m] {
			delete(p.machines, name)
		}
	}
	for _, member := range members {
		p.getMachine(member).hostCount++
	}
}

func (p *Planner) getMachine(member *wire.Member) *machine {
	name, _, err := net.SplitHostPort(member.Address)
	if err != nil {
		name = member.Name
	}
	if p.machines[name] == nil {
		p.machines[name] = new(machine)
	}
	return p.machines[name]
}

// getSpeed returns the share of its work time that the host's processors really run.
func (h *Host) getSpeed() float64 { return 1 - min(float64(h.Load.GetStolenShare()), maxStolenShare) }

// measureCapacity returns the number of the cell's hosts that sets may take without the demand for their slots, and the mean slots of a host.
func (c *Cell) measureCapacity() (speculativeHostCount, meanSlotCount float64) {
	for _, h := range c.hosts {
		slotCount := float64(max(1, h.Member.Slots))
		// Hosts that are confined to cores of their own share none.
		coreCount, sharingCount := float64(h.Load.GetCoreCount()), 1.0
		if machineCoreCount := h.Load.GetMachineCoreCount(); machineCoreCount > 0 {
			sharingCount = max(1, float64(h.machine.hostCount)*coreCount/float64(machineCoreCount))
		}
		speculativeHostCount += min(1, max(1, residentSlotsPerCore*coreCount/slotCount)/sharingCount)
		meanSlotCount += slotCount / float64(len(c.hosts))
	}
	return speculativeHostCount, max(1, meanSlotCount)
}
