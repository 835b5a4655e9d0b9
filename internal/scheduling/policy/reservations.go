package policy

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/burst-runtime/burst/internal/membership"
)

// fleetPart is one cell's range in the slots of all cells.
type fleetPart struct{ precedingSlots, slots, totalSlots int }

// SetReservations gives the cell its part of each function's reserved concurrency, in proportion to its slots. The
// caller repeats it when cells changes.
func (c *Cell) SetReservations(reservedCounts map[string]uint32, cells []membership.Cell) {
	parts, ownIndex, totalSlots := make([]fleetPart, len(cells)), -1, 0
	for index, cell := range cells {
		parts[index].precedingSlots = totalSlots
		for _, host := range cell.Hosts {
			if !host.Draining {
				parts[index].slots += int(host.Slots)
			}
		}
		if totalSlots += parts[index].slots; cell.Name == c.name {
			ownIndex = index
		}
	}
	var own fleetPart
	for index := range parts {
		if parts[index].totalSlots = totalSlots; index == ownIndex {
			own = parts[index]
		}
	}
	for name := range reservedCounts {
		c.shares.getFunction(name)
	}
	for name, f := range c.shares.functions {
		c.shares.updateFunction(f, func() { f.reservedCount = own.divideReservation(name, reservedCounts[name]) })
	}
	c.shares.minCallerDepth, c.isChanged = findMinCallerDepth(parts, ownIndex, reservedCounts), true
}

// listReservedCells returns the cells with an unused part of the reservation of p's function, once another cell has refused p.
// A small reservation is in a few cells, which a draw by free slots can miss in every round.
func (f *Fleet) listReservedCells(p *pool) (cells []*cellEstimate) {
	if len(p.refusedCells) == 0 {
		return nil
	}
	version := p.latest.Version
	for _, cell := range f.listPermittedCells(p) {
		if cell.unusedReservations.counts[version.Function] > 0 && cell.summary.FreeSlots > 0 && !cell.summary.IsSilent && cell.canRun(version) &&
			!slices.Contains(p.refusedCells, cell.name) {
			cells = append(cells, cell)
		}
	}
	return cells
}

// divideReservation rounds the running sum, so that the cells' parts add up exactly. The offset spreads small reservations.
func (p fleetPart) divideReservation(function string, reservedCount uint32) int {
	rate, offset := float64(reservedCount)/float64(max(1, p.totalSlots)), (float64(xxhash.Sum64String(function)%1024)+0.5)/1024
	return int(float64(p.precedingSlots+p.slots)*rate+offset) - int(float64(p.precedingSlots)*rate+offset)
}

// findMinCallerDepth is zero unless no cell has an unreserved slot for each invocation of a chain of minCallLevels
// calls. The cells then hold the levels of such a chain in turn.
func findMinCallerDepth(parts []fleetPart, ownIndex int, reservedCounts map[string]uint32) (depth int) {
	for index, part := range parts {
		unreservedSlots := part.slots
		for function, reservedCount := range reservedCounts {
			unreservedSlots -= part.divideReservation(function, reservedCount)
		}
		if unreservedSlots > minCallLevels {
			return 0
		} else if index < ownIndex {
			depth += max(0, unreservedSlots)
		}
	}
	return depth % (minCallLevels + 1)
}
