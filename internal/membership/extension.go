package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// extensionChecksPerLease gives a member five tries in the second half of its lease.
const extensionChecksPerLease = 10

// extendWhileUnrenewed asks the shards whenever less than half of the lease is left, until ctx ends. Each try has its own goroutine and
// turns to the next scheduler, so a silent one delays nothing.
func (l *Lease) extendWhileUnrenewed(ctx context.Context, state State, duration time.Duration) {
	var tries sync.WaitGroup
	defer tries.Wait()
	var nextIndex atomic.Uint32
	nextIndex.Store(rand.Uint32())
	for SleepWithJitter(ctx, duration/extensionChecksPerLease) {
		schedulers := l.config.Members.View().Schedulers()
		if len(schedulers) == 0 || time.Until(l.getExpiry()) > duration/2 {
			continue
		}
		index := nextIndex.Add(1) - 1
		conn := l.config.Endpoint.Conn(schedulers[index%uint32(len(schedulers))].Address, transport.ClassControl)
		tries.Go(func() {
			expiry := time.Now().Add(duration)
			ctx, cancel := context.WithDeadline(ctx, expiry)
			defer cancel()
			verdict, err := wire.NewFenceRelayClient(conn).ConsultShards(ctx, &wire.ConsultFenceRequest{Epochs: []uint64{state.Epoch}})
			if err == nil && len(verdict.FencedEpochs) == 0 {
				nextIndex.Store(index)
				l.extend(state, expiry)
			}
		})
	}
}

// fenceRelay merges the requests that arrive within batchWindow into one call to each shard.
type fenceRelay struct {
	wire.UnimplementedFenceRelayServer
	batcher batcher[*wire.FenceVerdict]
}

// RegisterFenceRelay makes the endpoint ask the shards for the members that the catalog does not answer. Every scheduler calls it.
func RegisterFenceRelay(endpoint *transport.Endpoint, routes fence.Router) {
	send := func(ctx context.Context, epochs []uint64) (*wire.FenceVerdict, error) {
		return fence.Consult(ctx, routes, epochs)
	}
	wire.RegisterFenceRelayServer(endpoint, &fenceRelay{batcher: batcher[*wire.FenceVerdict]{timeout: fenceTimeout, send: send}})
}

// fenceTimeout is about the part of a lease that is left when a member asks.
const fenceTimeout = time.Second

// ConsultShards implements wire.FenceRelayServer.
func (r *fenceRelay) ConsultShards(_ context.Context, request *wire.ConsultFenceRequest) (*wire.FenceVerdict, error) {
	verdict, err := r.batcher.callInBatch(request.Epochs)
	if err != nil {
		return nil, err
	}
	return &wire.FenceVerdict{FencedEpochs: intersect(request.Epochs, verdict.FencedEpochs), TokenRevision: verdict.TokenRevision}, nil
}

func intersect(epochs, others []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(epochs), func(epoch uint64) bool { return !slices.Contains(others, epoch) })
}
