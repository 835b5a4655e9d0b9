package dispatch

import (
	"slices"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file carries releases to hosts, and their answers and outcomes back. wire.RunCommands has the protocol.

// maxUnansweredEventBytes is the window for stored events. A host can ask for more of them than its stream holds.
const maxUnansweredEventBytes = 16 << 20

// release is a call of Environment.Release that has no answer yet.
type release struct {
	leader *leader
	// request has no event.
	request *wire.ReleaseRequest
	done    func(*wire.ReleaseResponse)
	// eventBytes is the size of the event that was last sent.
	eventBytes int
}

func (r *release) finish(response *wire.ReleaseResponse) {
	if r.leader.isCurrent() {
		r.done(response)
	}
}

// Release reads a stored event only if the host asks for it. Nearly all repeats are for runs that it has.
func (l *leader) Release(address string, request *wire.ReleaseRequest, storedEventBytes int, done func(*wire.ReleaseResponse)) {
	s, r := l.service, &release{leader: l, request: request, done: done}
	link := s.getHostLink(request.HostEpoch, address)
	if link.hasRuns = true; link.stream == nil {
		s.loop.runSoon(func() { r.finish(nil) })
		return
	}
	request.IsEventOmitted = storedEventBytes > 0
	s.sendRelease(link, r)
}

func (s *Service) sendRelease(link *hostLink, r *release) {
	link.lastCallID++
	link.releases[link.lastCallID], r.request.CallId = r, link.lastCallID
	r.eventBytes = len(r.request.Event)
	link.unansweredEventBytes += r.eventBytes
	s.loop.send(link.stream, &wire.RunCommands{Releases: []*wire.ReleaseRequest{r.request}})
	r.request.Event = nil
}

func (s *Service) handleReports(link *hostLink, batch *wire.RunReports) {
	if link.health.ObserveMessage(s.sweepTime); link.isSuspected {
		s.noteWorkingStream(link)
	}
	if batch.IdleProbeId > link.lastCallID {
		link.hasRuns = false
	}
	for _, answer := range batch.Answers {
		s.handleAnswer(link, answer)
	}
	s.cancelSupersededRuns(link, batch.ActiveRuns)
	for _, outcome := range batch.Outcomes {
		if outcome.WithheldBodyBytes > 0 {
			s.enqueueLargeResult(link.stream, outcome)
		} else {
			s.commitOutcome(link.stream, outcome)
		}
	}
}

func (s *Service) handleAnswer(link *hostLink, answer *wire.ReleaseResponse) {
	r := link.releases[answer.CallId]
	if r == nil {
		return
	}
	delete(link.releases, answer.CallId)
	link.unansweredEventBytes -= r.eventBytes
	if answer.Status == wire.ReleaseStatus_RELEASE_STATUS_EVENT_NEEDED {
		link.waitingReleases = append(link.waitingReleases, r)
	} else {
		r.finish(answer)
	}
	s.sendWaitingEvents(link)
}

func (s *Service) sendWaitingEvents(link *hostLink) {
	for len(link.waitingReleases) > 0 && link.unansweredEventBytes < maxUnansweredEventBytes {
		next := link.waitingReleases[0]
		link.waitingReleases = slices.Delete(link.waitingReleases, 0, 1)
		s.sendStoredEvent(link, next)
	}
}

func (s *Service) sendStoredEvent(link *hostLink, r *release) {
	if reference := r.leader.ledger.GetEventPayload(ledger.GetRunKey(r.request.Run)); reference != nil {
		s.sendEventPayload(link, r, reference.GetPayload())
		return
	}
	isFound := false
	isRead := r.leader.readState(func(state kv.Reader) {
		r.request.Event, isFound = ledger.ReadEvent(state, ledger.GetRunKey(r.request.Run))
	})
	if !isRead || !isFound || len(r.request.Event) == 0 { // The ID may have been used again, with a payload.
		r.finish(nil)
		return
	}
	r.request.IsEventOmitted = false
	s.sendRelease(link, r)
}

// commitOutcome drops the outcome of a shard that this store does not lead. The host sends it again when the
// next leader claims the shard.
func (s *Service) commitOutcome(stream *transport.Stream, outcome *wire.CompleteRequest) {
	key := outcomeKey{stream, outcome.Id}
	l := s.findLeader(outcome.Run.GetShard())
	if l == nil {
		s.finishLargeResult(key, false)
		return
	}
	l.coordinator.Complete(outcome, func() {
		s.finishLargeResult(key, true)
		stream.SendDeferred(&wire.RunCommands{AcknowledgedIds: []uint64{key.id}})
	})
}
