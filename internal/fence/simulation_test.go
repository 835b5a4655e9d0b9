package fence_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/fence/fencetest"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const leaseDuration = 2500 * time.Millisecond

// world implements fence.Router in virtual time. Messages and commits take random times, and leaders change.
type world struct {
	grpc.ClientConnInterface
	mu      sync.Mutex
	random  *rand.Rand
	leaders []*leadership
}

type leadership struct {
	*world
	storage *fencetest.Storage
	shard   *fence.Shard
	isEnded atomic.Bool
}

func (w *world) draw(limit int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.random.IntN(limit)
}

func (w *world) delay() { time.Sleep(time.Duration(1+w.draw(1<<w.draw(11))) * time.Millisecond) }

func (w *world) electLeader(index int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	next := &leadership{world: w, storage: new(fencetest.Storage)}
	if previous := w.leaders[index]; previous != nil {
		previous.isEnded.Store(true)
		next.storage = previous.storage
	}
	next.shard, w.leaders[index] = fence.NewShard(next), next
}

func (l *leadership) CommitFence(ctx context.Context, raised *wire.Fence) error {
	if l.delay(); l.isEnded.Load() {
		return router.NotLeaderError(0)
	}
	return l.storage.CommitFence(ctx, raised)
}

func (l *leadership) ReadFence(ctx context.Context) (*wire.Fence, error) {
	if l.delay(); l.isEnded.Load() {
		return nil, router.NotLeaderError(0)
	}
	return l.storage.ReadFence(ctx)
}

func (*world) WaitReady(context.Context) error { return nil }

func (w *world) ShardCount() int { return len(w.leaders) }

func (w *world) Call(ctx context.Context, _ uint32, call func(context.Context, grpc.ClientConnInterface) error) error {
	return call(ctx, w)
}

func (w *world) Invoke(ctx context.Context, _ string, request, response any, _ ...grpc.CallOption) (err error) {
	server := fence.Server{GetShard: func(groupID uint32) (*fence.Shard, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.leaders[groupID-1].shard, nil
	}}
	w.delay()
	defer w.delay()
	if w.draw(4) == 0 {
		return context.DeadlineExceeded
	}
	if raised, isRaise := request.(*wire.RaiseFenceRequest); isRaise {
		_, err = server.RaiseFence(ctx, raised)
		return err
	}
	verdict, err := server.ConsultFence(ctx, request.(*wire.ConsultFenceRequest))
	proto.Merge(response.(proto.Message), verdict)
	return err
}

func TestNothingIsExtendedBeyondTheFenceThatWithdrawsIt(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { runSimulation(t, seed) }) })
	}
}

// runSimulation withdraws epoch 1 and the first list of tokens, and keeps epoch 2.
func runSimulation(t *testing.T, seed uint64) {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), leaders: make([]*leadership, 1+seed%5)}
	for index := range w.leaders {
		w.electLeader(index)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for clock.Sleep(ctx, time.Duration(w.draw(4000))*time.Millisecond+time.Microsecond) {
			w.electLeader(w.draw(len(w.leaders)))
		}
	})
	var mu sync.Mutex
	var lastEpochGrant, lastListGrant, lastAnswer time.Time
	tasks.Go(func() {
		for clock.Sleep(ctx, 100*time.Millisecond) {
			tasks.Go(func() {
				sentAt := time.Now()
				verdict, err := fence.Consult(ctx, w, []uint64{1, 2})
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					return
				}
				assert.NotContains(t, verdict.FencedEpochs, uint64(2))
				if lastAnswer = time.Now(); len(verdict.FencedEpochs) == 0 && sentAt.After(lastEpochGrant) {
					lastEpochGrant = sentAt
				}
				if verdict.TokenRevision == 0 && sentAt.After(lastListGrant) {
					lastListGrant = sentAt
				}
			})
		}
	})
	time.Sleep(3 * leaseDuration)
	for fence.Raise(ctx, w, &wire.Fence{TokenRevision: 1}, nil, 0) != nil {
	}
	revokedAt := time.Now()
	for fence.Raise(ctx, w, &wire.Fence{LastEpoch: 2, LiveEpochs: []uint64{2}}, []uint64{1}, leaseDuration) != nil {
	}
	endedAt := time.Now()
	time.Sleep(3 * leaseDuration)
	cancel()
	tasks.Wait()
	time.Sleep(time.Minute) // The calls that no quorum has awaited end.
	require.False(t, lastEpochGrant.IsZero() || lastListGrant.IsZero() || lastAnswer.Before(endedAt), "the shards must answer before and after the fence")
	require.False(t, lastEpochGrant.Add(leaseDuration).After(endedAt), "the epoch ended %s after its last extension", endedAt.Sub(lastEpochGrant))
	require.False(t, lastListGrant.After(revokedAt))
}
