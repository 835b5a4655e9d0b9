package policy

import "github.com/burst-runtime/burst/internal/wire"

// ListReadiness describes the hosts that have room for a run of version, if the scheduler is active for the cell.
func (c *Cell) ListReadiness(version *wire.Version) (hosts []*wire.HostReadiness) {
	var measuredBytes int64
	if f := c.shares.functions[version.Function]; f != nil {
		measuredBytes = f.memoryBytes
	}
	chargeBytes := GetMemoryCharge(version, measuredBytes)
	for _, h := range c.hosts {
		free := h.getCapacity()
		if permille, canStart := h.GetStoredPermille(version); canStart && free.freeSlots > 0 && free.hasMemoryFor(chargeBytes) {
			sandboxCount := min(int64(free.freeSlots), max(1, free.freeBytes/chargeBytes))
			hosts = append(hosts, &wire.HostReadiness{Name: h.Member.Name, SandboxCount: uint32(sandboxCount), StoredPermille: uint32(permille)})
		}
	}
	return hosts
}
