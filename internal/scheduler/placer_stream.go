package scheduler

import (
	"time"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// servePlacer serves one store. Each of its streams starts from complete summaries.
func (s *Scheduler) servePlacer(stream *transport.Stream) {
	sendGrant := func(grant *wire.CreditGrant) { stream.Send(&wire.PlacerUpdate{Grants: []*wire.CreditGrant{grant}}) }
	s.update(func(time.Time) {
		s.placers[stream] = struct{}{}
		for _, cell := range s.cells {
			stream.Send(&wire.PlacerUpdate{Summaries: []*wire.CellSummary{cell.GetCompleteSummary()}})
		}
	})
	_ = transport.ReceiveBatches(stream, func(message *wire.PlacerMessage) { // The store opens another stream.
		s.update(func(now time.Time) {
			for _, returned := range message.Returns {
				s.getCellLocked(returned.Cell).ReturnCredit(returned.Id, now)
			}
			for _, request := range message.Requests {
				s.getCellLocked(request.Cell).RequestCredits(request, sendGrant, now)
			}
		})
	})
	s.update(func(time.Time) { delete(s.placers, stream) })
}
