package dispatch

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

var errResultExpired = status.Error(codes.NotFound, "the result expired while it was being read")

// isVersion2 reports whether every store applies results in parts, the listing index and trace IDs.
func (l *leader) isVersion2() bool { return l.group.ClusterVersion() >= clusterversion.V2 }

// selectBodyForm returns state with either a body reference or a body.
func (l *leader) selectBodyForm(key ledger.Key, state *wire.InvocationState, acceptsReference bool) (*wire.InvocationState, error) {
	reference := state.BodyReference
	if reference == nil {
		return state, nil
	}
	state = proto.CloneOf(state)
	if acceptsReference && l.isVersion2() {
		state.Result.Body = nil
		return state, nil
	}
	state.BodyReference = nil
	if len(state.Result.Body) > 0 {
		return state, nil
	}
	var found bool
	if !l.readState(func(reader kv.Reader) { state.Result.Body, found = ledger.ReadBody(reader, key, reference) }) {
		return nil, errTermEnded
	}
	if !found {
		return nil, errResultExpired
	}
	return state, nil
}

// ReadResultPart needs no confirmation of the leader for a part that exists, because parts never change.
func (s *server) ReadResultPart(ctx context.Context, request *wire.ReadResultPartRequest) (*wire.ResultPart, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	part, err := l.readPart(request)
	if status.Code(err) == codes.NotFound {
		// The result is stored whole, or has expired, or a later leader saved it. The commit excludes the last.
		if err = l.splitResult(request); err == nil {
			part, err = l.readPart(request)
		}
	}
	if err != nil {
		return nil, err
	}
	return part, s.service.config.Endpoint.WaitToSend(ctx, transport.ClassBulk, len(part.Data))
}

func (l *leader) readPart(request *wire.ReadResultPartRequest) (*wire.ResultPart, error) {
	key, part, found := ledger.Key{Function: request.Function, InvocationID: request.InvocationId}, &wire.ResultPart{}, false
	if !l.readState(func(state kv.Reader) {
		part.Data, found = ledger.ReadPart(state, key, request.BucketId, request.PartIndex)
	}) {
		return nil, errTermEnded
	}
	if !found {
		return nil, errResultExpired
	}
	return part, nil
}

func (l *leader) splitResult(request *wire.ReadResultPartRequest) error {
	if !l.isVersion2() {
		return status.Error(codes.Unavailable, "this store has not reached the cluster version of the body reference yet")
	}
	split := &wire.LedgerCommand_SplitResult{Function: request.Function, InvocationId: request.InvocationId}
	_, err := l.commitCommand(&wire.LedgerCommand{Kind: &wire.LedgerCommand_SplitResult_{SplitResult: split}})
	return err
}
