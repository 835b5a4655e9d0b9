package policy

import (
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// CountUsableSlots returns the slots that the function of version has in the cell, and those that its arrivals could get now by the
// hosts' memory and CPU features and by its share. It ignores the function's cap and the hosts' CPU load.
func (c *Cell) CountUsableSlots(version *wire.Version, now time.Time) int {
	f, request := c.shares.getFunction(version.Function), &wire.CreditRequest{Version: version}
	bytes, cycle, roomCount := GetMemoryCharge(version, f.memoryBytes), c.listCycle(version), 0
	for _, host := range c.ListReadiness(version) {
		roomCount += int(host.SandboxCount)
	}
	free, takenCount := c.total, 0
	for ; takenCount < roomCount && c.shares.mayTake(f, cycle, request, bytes, free, now); takenCount++ {
		c.shares.addBusy(version, 1)
		free.add(capacity{freeSlots: 1, freeBytes: bytes}, -1)
	}
	usableCount := f.busyCount
	if takenCount > 0 {
		c.shares.addBusy(version, -takenCount)
	}
	return usableCount
}
