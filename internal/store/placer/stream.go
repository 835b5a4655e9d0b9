package placer

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/scheduler/outbox"
	"github.com/burst-runtime/burst/internal/scheduler/policy"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const reconnectDelay = 50 * time.Millisecond

// schedulerStream is the placer's half of its stream to one scheduler, across reconnections.
type schedulerStream struct {
	placer  *Placer
	address string
	links   map[string]*link // by cell
	// outbox is replaced when the stream breaks.
	outbox *outbox.Outbox[wire.PlacerMessage]
	// requests holds the unanswered requests by reservation ID. The cell estimates count them, so a
	// silent scheduler soon appears full, which bounds their number.
	requests map[uint64]sentRequest
	heardAt  time.Time
	silent   bool
}

// link is one cell as one scheduler sees it. Its estimate has no hosts while the stream is down.
type link struct {
	session  *schedulerStream
	cell     string
	estimate policy.CellEstimate
}

type sentRequest struct {
	call   *call
	link   *link
	sentAt time.Time
}

func newSchedulerStream(placer *Placer, address string) *schedulerStream {
	return &schedulerStream{
		placer:   placer,
		address:  address,
		links:    make(map[string]*link),
		outbox:   outbox.New[wire.PlacerMessage](),
		requests: make(map[uint64]sentRequest),
	}
}

func (s *schedulerStream) getLinkLocked(cell string) *link {
	if s.links[cell] == nil {
		s.links[cell] = &link{session: s, cell: cell}
	}
	return s.links[cell]
}

// run opens the stream again whenever it breaks, until ctx ends.
func (s *schedulerStream) run(ctx context.Context) {
	for {
		err := s.serveStream(ctx)
		s.reset()
		if !membership.SleepWithJitter(ctx, reconnectDelay) {
			return
		}
		s.placer.config.Logger.Debug("reopening placer session", "scheduler", s.address, "error", err)
	}
}

func (s *schedulerStream) serveStream(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	conn := s.placer.config.Endpoint.Conn(s.address, transport.ClassControl)
	group.Go(func() error {
		stream, err := wire.NewSchedulerClient(conn).OpenPlacerSession(ctx, grpc.WaitForReady(true))
		if err != nil {
			return err
		}
		group.Go(func() error { return s.outbox.Drain(ctx, stream.Send) })
		for {
			update, err := stream.Recv()
			if err != nil {
				return err
			}
			s.applyUpdate(update)
		}
	})
	return group.Wait()
}

func (s *schedulerStream) applyUpdate(update *wire.PlacerUpdate) {
	s.placer.mu.Lock()
	defer s.placer.mu.Unlock()
	s.heardAt, s.silent = time.Now(), false
	for _, response := range update.Responses {
		sent, found := s.requests[response.ReservationId]
		switch {
		case !found:
		case response.Queued:
			sent.call.queued = true
		default:
			delete(s.requests, response.ReservationId)
			sent.link.estimate.RecordResponse(response)
			if !sent.call.queued {
				s.placer.hedger.RecordAnswer(s.heardAt.Sub(sent.sentAt))
			}
			sent.call.applyResponseLocked(sent.link, response)
		}
	}
	for _, summary := range update.Summaries {
		s.getLinkLocked(summary.Cell).estimate.ApplySummary(summary)
	}
}

// reset forgets what the broken stream said, and moves its unanswered requests elsewhere.
func (s *schedulerStream) reset() {
	s.placer.mu.Lock()
	defer s.placer.mu.Unlock()
	s.outbox = outbox.New[wire.PlacerMessage]()
	for _, l := range s.links {
		l.estimate = policy.CellEstimate{}
	}
	for reservationID, sent := range s.requests {
		delete(s.requests, reservationID)
		sent.call.applyResponseLocked(sent.link, nil)
	}
}

func (s *schedulerStream) cancelLocked(placement *wire.Placement, reservationID uint64) {
	cancellation := &wire.Cancellation{Cell: placement.Cell, ReservationId: reservationID, HostEpoch: placement.HostEpoch}
	s.outbox.Add(func(pending *wire.PlacerMessage) { pending.Cancellations = append(pending.Cancellations, cancellation) })
}

func (l *link) sendRequestLocked(c *call) {
	request := &wire.PlaceRequest{
		Version:           c.request.Version,
		ReservationId:     c.request.ReservationId,
		Accepted:          c.request.Accepted,
		AvoidEpochs:       c.request.AvoidEpochs,
		ExcludedAddresses: c.request.ExcludedAddresses,
		Cell:              l.cell,
	}
	l.session.requests[request.ReservationId] = sentRequest{call: c, link: l, sentAt: time.Now()}
	l.estimate.RecordRequest()
	l.session.outbox.Add(func(pending *wire.PlacerMessage) { pending.Requests = append(pending.Requests, request) })
}
