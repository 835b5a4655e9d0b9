package scheduler

import "github.com/burst-runtime/burst/internal/wire"

// updateReservationsLocked takes in a message of the catalog.
func (s *Scheduler) updateReservationsLocked(update *wire.FunctionUpdate) {
	isChanged := update.IsComplete
	if update.IsComplete {
		clear(s.reservedCounts)
	}
	for _, function := range update.Functions {
		count := function.Version.GetConfig().GetReservedConcurrency()
		isChanged = isChanged || count != s.reservedCounts[function.Name]
		if s.reservedCounts[function.Name] = count; count == 0 {
			delete(s.reservedCounts, function.Name)
		}
	}
	if isChanged {
		s.divideReservationsLocked()
	}
}

func (s *Scheduler) divideReservationsLocked() {
	for _, cell := range s.cells {
		cell.SetReservations(s.reservedCounts, s.config.Members.View().Cells())
	}
}
