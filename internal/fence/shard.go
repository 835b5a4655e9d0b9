package fence

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

// Storage is one leadership of a shard. Each method fails once that has ended.
type Storage interface {
	// CommitFence merges fence into the shard's, and returns once that is applied.
	CommitFence(ctx context.Context, fence *wire.Fence) error
	// ReadFence returns the shard's fence, or nil, once a quorum has confirmed the leadership.
	ReadFence(ctx context.Context) (*wire.Fence, error)
}

// Shard keeps the extensions of one leadership. It is safe for concurrent use.
type Shard struct {
	storage Storage
	// startTime is later than every extension of an earlier leader.
	startTime time.Time

	mu sync.Mutex
	// extensionTimes holds the arrival of the last request for each epoch, from before lastFence covered it.
	extensionTimes map[uint64]time.Time
	// lastFence is the sum of those that this leader has seen committed.
	lastFence *wire.Fence
}

// NewShard must be called after the leader's election.
func NewShard(storage Storage) *Shard {
	return &Shard{storage: storage, startTime: time.Now(), extensionTimes: map[uint64]time.Time{}}
}

// consult records an extension before it reads the fence. One that it grants is therefore known to any raise that it has missed.
func (s *Shard) consult(ctx context.Context, epochs []uint64) (*wire.FenceVerdict, error) {
	s.mu.Lock()
	for _, epoch := range epochs {
		if !isFenced(s.lastFence, epoch) {
			s.extensionTimes[epoch] = time.Now()
		}
	}
	s.mu.Unlock()
	fence, err := s.storage.ReadFence(ctx)
	if err != nil {
		return nil, err
	}
	verdict := &wire.FenceVerdict{TokenRevision: fence.GetTokenRevision()}
	for _, epoch := range epochs {
		if isFenced(fence, epoch) {
			verdict.FencedEpochs = append(verdict.FencedEpochs, epoch)
		}
	}
	return verdict, nil
}

func (s *Shard) listExtensionAges(epochs []uint64) map[uint64]uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	agesMs := map[uint64]uint32{}
	for _, epoch := range epochs {
		if extensionTime, isExtended := s.extensionTimes[epoch]; isExtended {
			agesMs[epoch] = uint32(min(time.Since(extensionTime).Milliseconds(), math.MaxUint32))
		}
	}
	return agesMs
}

func (s *Shard) raise(ctx context.Context, request *wire.RaiseFenceRequest) error {
	if err := s.storage.CommitFence(ctx, request.Fence); err != nil || len(request.AwaitedEpochs) == 0 {
		return err
	}
	duration, lastTime := time.Duration(request.ExtensionMs)*time.Millisecond, s.startTime
	s.mu.Lock()
	s.lastFence = Merge(s.lastFence, request.Fence)
	maps.DeleteFunc(s.extensionTimes, func(_ uint64, extensionTime time.Time) bool { return time.Since(extensionTime) > duration })
	for _, epoch := range request.AwaitedEpochs {
		if s.extensionTimes[epoch].After(lastTime) {
			lastTime = s.extensionTimes[epoch]
		}
	}
	s.mu.Unlock()
	if !clock.Sleep(ctx, time.Until(lastTime.Add(duration))) {
		return status.FromContextError(ctx.Err()).Err()
	}
	return nil
}

// Server implements wire.FencesServer.
type Server struct {
	wire.UnimplementedFencesServer
	// GetShard fails unless this store leads the shard.
	GetShard func(groupID uint32) (*Shard, error)
}

// RaiseFence implements wire.FencesServer.
func (s Server) RaiseFence(ctx context.Context, request *wire.RaiseFenceRequest) (*wire.Empty, error) {
	shard, err := s.GetShard(request.Shard)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, shard.raise(ctx, request)
}

// ConsultFence implements wire.FencesServer.
func (s Server) ConsultFence(ctx context.Context, request *wire.ConsultFenceRequest) (*wire.FenceVerdict, error) {
	shard, err := s.GetShard(request.Shard)
	if err != nil {
		return nil, err
	}
	verdict, err := shard.consult(ctx, request.Epochs)
	if err == nil && len(request.InspectedEpochs) > 0 {
		verdict.ExtensionAgesMs = shard.listExtensionAges(request.InspectedEpochs)
	}
	return verdict, err
}
