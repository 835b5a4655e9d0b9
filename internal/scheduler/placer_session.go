package scheduler

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/scheduler/outbox"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxUnsentSummaries ends the session of a placer that has stopped reading. It gets complete
// summaries when it reconnects.
const maxUnsentSummaries = 16384

// OpenPlacerSession implements wire.SchedulerServer.
func (s *Scheduler) OpenPlacerSession(stream wire.Scheduler_OpenPlacerSessionServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	session := &placerSession{outbox: outbox.New[wire.PlacerUpdate](), cancel: cancel}
	s.update(func(now time.Time) {
		s.placers[session] = struct{}{}
		for _, cell := range s.cells {
			session.sendSummaries(cell.GetCompleteSummary(now))
		}
	})
	defer s.update(func(time.Time) { delete(s.placers, session) })

	go func() { cancel(session.outbox.Drain(ctx, stream.Send)) }()
	go func() {
		for {
			message, err := stream.Recv()
			if err != nil {
				cancel(err)
				return
			}
			s.update(func(now time.Time) { s.applyPlacerMessageLocked(session, message, now) })
		}
	}()
	<-ctx.Done()
	return context.Cause(ctx)
}

func (s *Scheduler) applyPlacerMessageLocked(session *placerSession, message *wire.PlacerMessage, now time.Time) {
	for _, cancellation := range message.Cancellations {
		s.getCellLocked(cancellation.Cell).Cancel(cancellation)
	}
	for _, request := range message.Requests {
		s.getCellLocked(request.Cell).Place(request, session.sendResponse, now)
	}
}

// placerSession is the scheduler's half of one store's session.
type placerSession struct {
	outbox *outbox.Outbox[wire.PlacerUpdate]
	cancel context.CancelCauseFunc
}

func (p *placerSession) sendResponse(response *wire.PlaceResponse) {
	p.outbox.Add(func(pending *wire.PlacerUpdate) { pending.Responses = append(pending.Responses, response) })
}

func (p *placerSession) sendSummaries(summaries ...*wire.CellSummary) {
	p.outbox.Add(func(pending *wire.PlacerUpdate) {
		pending.Summaries = append(pending.Summaries, summaries...)
		if len(pending.Summaries) > maxUnsentSummaries {
			p.cancel(status.Errorf(codes.ResourceExhausted, "placer left %d summaries unread", len(pending.Summaries)))
		}
	})
}
