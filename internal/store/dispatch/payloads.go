package dispatch

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxLoggedPayloadBytes is the size above which an event or a result stays outside the log. Below it, a file
// costs more than it saves; see journal/payloads-outside-the-log.md.
const maxLoggedPayloadBytes = 256 << 10

// findPayloadField returns the field that holds a command's event or result, or nil.
func findPayloadField(command *wire.LedgerCommand) *[]byte {
	switch {
	case command.GetAccept() != nil:
		return &command.GetAccept().Event
	case command.GetEnqueue() != nil:
		return &command.GetEnqueue().Event
	case command.GetComplete().GetResult() != nil:
		return &command.GetComplete().Result.Body
	default:
		return nil
	}
}

// detachPayload returns a copy of command that has a reference in place of its event or result, or nil if that is small.
func detachPayload(command *wire.LedgerCommand) (_ *wire.LedgerCommand, _ kv.Payload, data []byte) {
	field := findPayloadField(command)
	if field == nil || len(*field) <= maxLoggedPayloadBytes {
		return nil, kv.Payload{}, nil
	}
	data, *field = *field, nil
	detached, payload := proto.CloneOf(command), kv.NewPayload(len(data))
	*field = data
	switch reference := wire.NewPayloadReference(payload); {
	case detached.GetAccept() != nil:
		detached.GetAccept().Record.EventPayload = reference
	case detached.GetEnqueue() != nil:
		detached.GetEnqueue().Record.EventPayload = reference
	default:
		detached.GetComplete().BodyPayload = reference
	}
	return detached, payload, data
}

// proposeIfLarge reports whether it has taken command. Later proposals may commit before that.
func (l *leader) proposeIfLarge(command *wire.LedgerCommand, done func(ledger.Outcome)) bool {
	detached, payload, data := detachPayload(command)
	if detached == nil {
		return false
	}
	encoded, err := proto.Marshal(detached)
	if err != nil {
		panic(fmt.Sprintf("encode a command of shard %d, whose strings were validated on arrival: %v", l.groupID, err))
	}
	startTime := l.Now()
	go func() {
		if result, err := l.group.ProposeWithPayload(l.ctx, encoded, payload, data); err == nil { // Every error means that the term has ended.
			l.post(func() {
				l.finishProposals([]proposal{{detached, done}}, []any{result}, len(data), l.Now().Sub(startTime))
			})
		}
	}()
	return true
}

// sendEventPayload reads an event off the loop. It counts as unanswered meanwhile, so the link's window bounds these reads.
func (s *Service) sendEventPayload(link *hostLink, r *release, payload kv.Payload) {
	stream := link.stream
	link.unansweredEventBytes += int(payload.ByteCount)
	go func() {
		event, err := r.leader.group.ReadPayload(r.leader.ctx, payload)
		s.loop.post(func() {
			if link.stream != stream {
				r.finish(nil)
				return
			}
			if link.unansweredEventBytes -= int(payload.ByteCount); err == nil {
				r.request.Event, r.request.IsEventOmitted = event, false
				s.sendRelease(link, r)
			} else {
				if r.leader.isCurrent() && replication.IsPayloadLost(err) {
					r.leader.coordinator.EndWithLostEvent(r.request, payload)
				}
				r.finish(nil)
			}
			s.sendWaitingEvents(link)
		})
	}()
}

// readPayloadPart returns errResultExpired also if this replica has not applied the result yet.
func (l *leader) readPayloadPart(ctx context.Context, request *wire.ReadResultPartRequest) (*wire.ResultPart, error) {
	payload, isKept := request.Payload.GetPayload(), false
	if !l.readState(func(state kv.Reader) { _, isKept = state.Get(payload.EncodeBucketKey(request.BucketId)) }) {
		return nil, errTermEnded
	}
	if !isKept {
		return nil, errResultExpired
	}
	data, err := l.group.ReadPayloadPart(ctx, payload, int(request.PartIndex))
	if err != nil {
		return nil, newPayloadError(err)
	}
	return &wire.ResultPart{Data: data}, nil
}

func newPayloadError(cause error) error {
	return status.Errorf(codes.DataLoss, "no live replica has an intact copy of the large event or result: %v", cause)
}
