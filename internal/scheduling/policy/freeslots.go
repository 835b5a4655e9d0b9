package policy

// CountFreeSlots sums the last summaries of the cells that are neither nearly full nor silent.
func (f *Fleet) CountFreeSlots() (slotCount int) {
	for _, cell := range f.routes {
		if !cell.summary.GetIsNearlyFull() && !cell.summary.GetIsSilent() {
			slotCount += int(cell.summary.GetFreeSlots())
		}
	}
	return slotCount
}
