package invoker

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// AppendJournal waits out changes of the shard's leader.
func (i *Invoker) AppendJournal(ctx context.Context, request *wire.AppendJournalRequest) error {
	if byteCount := proto.Size(request); byteCount > wire.SmallPayloadBytes {
		return i.config.Router.CallBulk(ctx, request.Run.Shard, func(ctx context.Context, conn grpc.ClientConnInterface) (int, error) {
			_, err := wire.NewJournalsClient(conn).AppendJournal(ctx, request)
			return byteCount, err
		})
	}
	// The stream of submits costs less than a gRPC call. That call explains a failure, and a repeat has no effect.
	caller := caller{ctx: ctx, ledger: i.config.Ledger, shard: request.Run.Shard}
	isAppended := caller.startCall(transport.ClassControl, &wire.LedgerCall{AppendJournal: request}) &&
		caller.receive(time.Now().Add(readTimeout)).GetStatus() == statusCompleted
	if caller.endCall(); isAppended {
		return nil
	}
	_, err := router.CallMethod(ctx, i.config.Router, request.Run.Shard, wire.NewJournalsClient, wire.JournalsClient.AppendJournal, request)
	return err
}

// ReadJournal waits out changes of the shard's leader.
func (i *Invoker) ReadJournal(ctx context.Context, function, id string, nonce uint64) (journal *wire.Journal, err error) {
	if i.config.Router.ShardCount() == 0 {
		return nil, newUnconfirmedError(errNoStore)
	}
	request := &wire.ReadJournalRequest{Shard: i.config.Router.ShardFor(function, id), Function: function, InvocationId: id, Nonce: nonce}
	err = i.config.Router.CallBulk(ctx, request.Shard, func(ctx context.Context, conn grpc.ClientConnInterface) (_ int, err error) {
		journal, err = wire.NewJournalsClient(conn).ReadJournal(ctx, request)
		return proto.Size(journal), err
	})
	return journal, err
}
