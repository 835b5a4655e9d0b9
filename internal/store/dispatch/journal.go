package dispatch

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// journalServer implements wire.JournalsServer. The ledger fences appends, so they need no coordinator.
type journalServer struct {
	wire.UnimplementedJournalsServer
	service *Service
}

func (s *journalServer) AppendJournal(ctx context.Context, request *wire.AppendJournalRequest) (*wire.Empty, error) {
	l, err := s.service.getLeader(request.Run.GetShard())
	if err != nil {
		return nil, err
	}
	outcome, err := askLeader(ctx, l, func(reply func(ledger.Outcome)) { l.proposeAppend(request, reply) })
	if err == nil && !outcome.IsAppended {
		err = status.Errorf(codes.FailedPrecondition, "assignment %d of invocation %q is superseded, or its journal does not continue at index %d",
			request.Run.Assignment, request.Run.InvocationId, request.FirstIndex)
	}
	return &wire.Empty{}, err
}

var stateAppended = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_COMPLETED}

// postAppend serves wire.LedgerCall.AppendJournal. The host learns of the end of a term from its router.
func (s *Service) postAppend(gateway *gatewayStream, message *wire.LedgerCall) {
	reply := func(state *wire.InvocationState) {
		s.loop.send(gateway.stream, &wire.LedgerReplies{Replies: []*wire.LedgerReply{{CallId: message.Id, State: state}}})
	}
	s.loop.post(func() {
		l := s.findLeader(message.AppendJournal.Run.GetShard())
		if l == nil || !l.isCurrent() {
			reply(stateNotLeader)
			return
		}
		l.proposeAppend(message.AppendJournal, func(outcome ledger.Outcome) {
			if outcome.IsAppended {
				reply(stateAppended)
			} else {
				reply(stateShed)
			}
		})
	})
}

func (l *leader) proposeAppend(request *wire.AppendJournalRequest, done func(ledger.Outcome)) {
	releaseBytes := l.holdReservation(l.service.budget.Charge(request.Run.GetFunction(), proto.Size(request)))
	l.Propose(&wire.LedgerCommand{Kind: &wire.LedgerCommand_AppendJournal{AppendJournal: request}}, func(outcome ledger.Outcome) {
		releaseBytes(true)
		done(outcome)
	})
}

func (s *journalServer) ReadJournal(ctx context.Context, request *wire.ReadJournalRequest) (journal *wire.Journal, err error) {
	l, err := s.service.getConfirmedLeader(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	key := ledger.Key{Function: request.Function, InvocationID: request.InvocationId}
	if !l.readState(func(state kv.Reader) { journal, err = l.ledger.ReadJournal(state, key, request.Nonce) }) {
		return nil, errTermEnded
	} else if err != nil {
		return nil, err
	}
	return journal, s.service.config.Endpoint.WaitToSend(ctx, transport.ClassBulk, proto.Size(journal))
}
