package scheduler

import (
	"time"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// placerStream is the scheduler's end of one store's stream.
type placerStream struct{ stream *transport.Stream }

// send ends the stream of a store that has stopped reading. Its next stream starts from complete summaries.
func (p placerStream) send(update *wire.PlacerUpdate) {
	if !p.stream.Send(update) {
		p.stream.Close()
	}
}

func (p placerStream) sendGrant(grant *wire.CreditGrant) {
	p.send(&wire.PlacerUpdate{Grants: []*wire.CreditGrant{grant}})
}

func (s *Scheduler) servePlacer(stream *transport.Stream) {
	p := placerStream{stream}
	s.update(func(time.Time) {
		s.placers[p] = struct{}{}
		for _, cell := range s.cells {
			p.send(&wire.PlacerUpdate{Summaries: []*wire.CellSummary{cell.GetCompleteSummary()}})
		}
	})
	_ = transport.ReceiveBatches(stream, func(message *wire.PlacerMessage) { // The store opens another stream.
		s.update(func(now time.Time) {
			for _, returned := range message.Returns {
				s.getCellLocked(returned.Cell).ReturnCredit(returned.Id, now)
			}
			for _, request := range message.Requests {
				s.getCellLocked(request.Cell).RequestCredits(request, p.sendGrant, now)
			}
		})
	})
	s.update(func(time.Time) { delete(s.placers, p) })
}
