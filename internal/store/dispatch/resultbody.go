package dispatch

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

var errResultExpired = status.Error(codes.NotFound, "the result expired while it was being read")

// ReadResultPart needs no confirmation of the leader for a part that exists, because parts never change.
func (s *server) ReadResultPart(ctx context.Context, request *wire.ReadResultPartRequest) (*wire.ResultPart, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	part, err := l.readPart(ctx, request)
	if status.Code(err) == codes.NotFound {
		// The result is stored whole, or has expired, or a later leader saved it. The commit excludes the last.
		split := &wire.LedgerCommand_SplitResult{Function: request.Function, InvocationId: request.InvocationId}
		if err = l.commitCommand(ctx, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SplitResult_{SplitResult: split}}); err == nil {
			part, err = l.readPart(ctx, request)
		}
	}
	if err != nil {
		return nil, err
	}
	return part, s.service.config.Endpoint.WaitToSend(ctx, transport.ClassBulk, len(part.Data))
}

func (l *leader) readPart(ctx context.Context, request *wire.ReadResultPartRequest) (*wire.ResultPart, error) {
	if request.Payload != nil {
		return l.readPayloadPart(ctx, request)
	}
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
