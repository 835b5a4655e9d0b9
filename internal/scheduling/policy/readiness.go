package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// ListReadiness describes the hosts that have room for a run of version, if the scheduler is active for the cell. Their
// counts add up to the arrivals that would be admitted now, and the hosts that store most of version get those first.
// It ignores the function's cap and the hosts' CPU load.
func (c *Cell) ListReadiness(version *wire.Version, now time.Time) (hosts []*wire.HostReadiness) {
	f, roomCount := c.shares.getFunction(version.Function), 0
	chargeBytes := GetMemoryCharge(version, f.memoryBytes)
	for _, h := range c.hosts {
		free := h.getCapacity()
		if permille, canStart := h.GetStoredPermille(version); canStart && free.freeSlots > 0 && free.hasMemoryFor(chargeBytes) {
			sandboxCount := min(int64(free.freeSlots), max(1, free.freeBytes/chargeBytes))
			roomCount += int(sandboxCount)
			hosts = append(hosts, &wire.HostReadiness{Name: h.Member.Name, SandboxCount: uint32(sandboxCount), StoredPermille: uint32(permille)})
		}
	}
	slices.SortStableFunc(hosts, func(a, b *wire.HostReadiness) int { return cmp.Compare(b.StoredPermille, a.StoredPermille) })
	remainingCount := uint32(c.countAdmitted(version, roomCount, now))
	for _, host := range hosts {
		host.SandboxCount = min(host.SandboxCount, remainingCount)
		remainingCount -= host.SandboxCount
	}
	return hosts
}

// countAdmitted returns how many of maxCount arrivals of version pass the check of its share.
func (c *Cell) countAdmitted(version *wire.Version, maxCount int, now time.Time) (count int) {
	f, request := c.shares.getFunction(version.Function), &wire.CreditRequest{Version: version}
	bytes, cycle := GetMemoryCharge(version, f.memoryBytes), c.listCycle(version)
	for free := c.total; count < maxCount && c.shares.mayTake(f, cycle, request, bytes, free, now); count++ {
		c.shares.addBusy(version, 1)
		free.add(capacity{freeSlots: 1, freeBytes: bytes}, -1)
	}
	if count > 0 {
		c.shares.addBusy(version, -count)
	}
	return count
}

// CountBusySlots returns the runs and credits of function in the cell.
func (c *Cell) CountBusySlots(function string) int { return c.shares.getFunction(function).busyCount }

// CountUsableSlots adds the slots that the function of version has in the cell to those of ListReadiness.
func (c *Cell) CountUsableSlots(version *wire.Version, now time.Time) int {
	count := c.CountBusySlots(version.Function)
	for _, host := range c.ListReadiness(version, now) {
		count += int(host.SandboxCount)
	}
	return count
}
