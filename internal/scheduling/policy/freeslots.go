package policy

import (
	"cmp"

	"github.com/burst-runtime/burst/internal/wire"
)

// CountFreeSlots returns how many arrivals of version fit beside all reservations, by the last summaries of the cells that are
// neither nearly full nor silent. A version that has had no recent answer counts with its memory limit.
func (f *Fleet) CountFreeSlots(version *wire.Version) (slotCount int) {
	var runBytes uint64
	if p := f.pools[poolKey{manifest: string(version.Manifest), priority: wire.Priority_PRIORITY_ARRIVAL}]; p != nil {
		runBytes = p.runBytes
	}
	runBytes = cmp.Or(runBytes, uint64(version.GetConfig().GetMemoryMb())<<20, 1)
	for _, cell := range f.routes {
		if summary := cell.summary; !summary.GetIsNearlyFull() && !summary.GetIsSilent() {
			slotCount += int(min(uint64(summary.GetUnreservedFreeSlots()), summary.GetUnreservedFreeBytes()/runBytes))
		}
	}
	return slotCount
}
