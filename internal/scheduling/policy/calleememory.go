package policy

import (
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// listChainCharges returns the largest memory charge on each level of the calls that version may lead to, for at most
// levelCount levels.
func (c *Cell) listChainCharges(version *wire.Version, levelCount int) (charges []int64) {
	for callers := []*wire.Version{version}; len(charges) < levelCount; {
		var callees []*wire.Version
		var maxBytes int64
		for _, caller := range callers {
			for _, name := range caller.GetConfig().GetAllowInvoke() {
				if callee := c.placement.GetCurrentVersion(name); callee != nil && !slices.Contains(callees, callee) {
					callees, maxBytes = append(callees, callee), max(maxBytes, GetMemoryCharge(callee, c.shares.getFunction(name).memoryBytes))
				}
			}
		}
		if len(callees) == 0 {
			break
		}
		callers, charges = callees, append(charges, maxBytes)
	}
	return charges
}

// leavesMemoryForCallees reports whether one chain of calls would still find hosts after another caller has started on
// target. A callee needs its memory on one host, which the cell's total does not show. The caller that started last
// thus always has room, once the runs that call nothing have ended.
func (g *grant) leavesMemoryForCallees(target *Host) bool {
	// A chain that is alone may not call its largest callees, and keeps memory from no other.
	if len(g.chainCharges) == 0 || g.shares.callerSlots <= int(g.request.CallDepth) || g.function.busyCount < g.function.reservedCount {
		return true
	}
	chainBytes := g.bytes
	for _, bytes := range g.chainCharges {
		chainBytes += bytes
	}
	if g.getHostCapacity(target).freeBytes >= chainBytes {
		return true
	}
	hosts := make([]capacity, len(g.hosts))
	for index, h := range g.hosts {
		if hosts[index] = g.getHostCapacity(h); h == target {
			hosts[index].add(capacity{freeSlots: 1, freeBytes: g.bytes}, -1)
		}
	}
	for _, bytes := range g.chainCharges {
		var largest *capacity
		for index := range hosts {
			if free := &hosts[index]; free.hasMemoryFor(bytes) && (largest == nil || free.freeBytes > largest.freeBytes) {
				largest = free
			}
		}
		if largest == nil {
			return false
		}
		largest.add(capacity{freeSlots: 1, freeBytes: bytes}, -1)
	}
	return true
}
