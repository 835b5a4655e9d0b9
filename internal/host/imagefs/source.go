package imagefs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/retry"
)

const (
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// maxTimeoutCount timeouts amount to the stall after which a run moves to another host anyway.
	maxTimeoutCount = 4
)

// prefetchSource is a chunk.Source that answers from a subscription, once for each time that the
// subscription lists a chunk. Every other Get goes to the fault source, with retries until the timeout.
// A chunk that is on the disk needs neither.
type prefetchSource struct {
	faultSource chunk.Source
	subscribe   SubscribeFunc
	disk        Disk // may be nil
	timeout     time.Duration
	// getLastArrivalTime may be nil.
	getLastArrivalTime func() time.Time

	mutex      sync.Mutex
	deliveries map[chunk.Hash]*delivery
}

// delivery is one subscribed chunk.
type delivery struct {
	// done is closed once stored is set, or the subscription has ended without it.
	done   chan struct{}
	stored []byte
	// expectedGetCount is guarded by prefetchSource.mutex.
	expectedGetCount int
}

func newPrefetchSource(config VolumeConfig, timeout time.Duration) *prefetchSource {
	return &prefetchSource{
		faultSource: chunk.NewLossCache(config.Source), subscribe: config.Subscribe, disk: config.Disk, getLastArrivalTime: config.GetLastArrivalTime,
		timeout: timeout, deliveries: map[chunk.Hash]*delivery{},
	}
}

func (s *prefetchSource) isOnDisk(hash chunk.Hash) bool { return s.disk != nil && s.disk.Has(hash) }

// DecodeLocal implements manifest.LocalSource. It leaves a subscribed chunk to Get, which releases its delivery.
func (s *prefetchSource) DecodeLocal(dst []byte, hash chunk.Hash) ([]byte, bool) {
	if s.disk == nil || s.findDelivery(hash) != nil {
		return nil, false
	}
	buffer := acquireBuffer()
	defer bufferPool.Put(buffer)
	stored, found := s.disk.GetInto(*buffer, hash)
	if !found {
		return nil, false
	}
	decoded, err := chunk.Decode(dst, stored)
	return decoded, err == nil
}

func (s *prefetchSource) startPrefetch(ctx context.Context, hashes []chunk.Hash, access chunk.Access) {
	if hashes = slices.DeleteFunc(slices.Clone(hashes), s.isOnDisk); s.subscribe == nil || len(hashes) == 0 {
		return
	}
	var distinct []chunk.Hash
	var pending []*delivery
	s.mutex.Lock()
	for _, hash := range hashes {
		if s.deliveries[hash] == nil {
			s.deliveries[hash] = &delivery{done: make(chan struct{})}
			distinct, pending = append(distinct, hash), append(pending, s.deliveries[hash])
		}
		s.deliveries[hash].expectedGetCount++
	}
	s.mutex.Unlock()
	go s.runSubscription(ctx, distinct, access, pending)
}

func (s *prefetchSource) runSubscription(ctx context.Context, hashes []chunk.Hash, access chunk.Access, pending []*delivery) {
	// An error needs no handling: the fault source serves what is missing.
	_ = s.subscribe(ctx, hashes, access, func(index int, stored []byte) {
		pending[index].stored = stored
		close(pending[index].done)
		pending[index] = nil
	})
	for _, missing := range pending {
		if missing != nil {
			close(missing.done)
		}
	}
}

// findDelivery returns nil if hash is not subscribed.
func (s *prefetchSource) findDelivery(hash chunk.Hash) *delivery {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.deliveries[hash]
}

// waitDelivery returns when the subscription has no more to do for hash, or ctx ends.
func (s *prefetchSource) waitDelivery(ctx context.Context, hash chunk.Hash) {
	if subscribed := s.findDelivery(hash); subscribed != nil {
		_ = waitClosed(ctx, subscribed.done)
	}
}

// expediteDelivery asks the fault source for a subscribed chunk that has not arrived. The fault source
// shares the subscription's fetch, and raises its priority.
func (s *prefetchSource) expediteDelivery(ctx context.Context, hash chunk.Hash) {
	subscribed := s.findDelivery(hash)
	if subscribed == nil {
		return
	}
	select {
	case <-subscribed.done:
	default:
		s.expediteFetch(ctx, hash)
	}
}

// expediteFetch is expediteDelivery for a chunk that a Get may be waiting for already.
func (s *prefetchSource) expediteFetch(ctx context.Context, hash chunk.Hash) {
	if s.subscribe != nil && !s.isOnDisk(hash) {
		ctx, cancel := context.WithTimeout(ctx, s.timeout)
		defer cancel()
		_, _ = s.faultSource.Get(ctx, hash)
	}
}

// takeDelivery returns nil if hash is not subscribed.
func (s *prefetchSource) takeDelivery(hash chunk.Hash) *delivery {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	subscribed := s.deliveries[hash]
	if subscribed != nil {
		if subscribed.expectedGetCount--; subscribed.expectedGetCount == 0 {
			delete(s.deliveries, hash)
		}
	}
	return subscribed
}

// Get outlasts a timeout in whose second half other chunks have arrived. Delivery is then slow and not broken, and an error
// would kill the sandboxes that wait, whose reruns would add their faults to its load.
func (s *prefetchSource) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	for timeoutCount := 1; ; timeoutCount++ {
		halfTime := time.Now().Add(s.timeout / 2)
		stored, err := s.getWithinTimeout(ctx, hash)
		isSlow := errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && s.getLastArrivalTime != nil && s.getLastArrivalTime().After(halfTime)
		if !isSlow || timeoutCount == maxTimeoutCount {
			return stored, err
		}
	}
}

func (s *prefetchSource) getWithinTimeout(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	if subscribed := s.takeDelivery(hash); subscribed != nil {
		if err := waitClosed(ctx, subscribed.done); err != nil {
			return nil, err
		}
		if subscribed.stored != nil {
			return subscribed.stored, nil
		}
	}
	for delays := retry.NewBackoff(minRetryDelay, maxRetryDelay); ; {
		stored, err := s.faultSource.Get(ctx, hash)
		if err == nil || errors.Is(err, chunk.ErrNotFound) || errors.Is(err, chunk.ErrSourceClosed) || !delays.Sleep(ctx) {
			return stored, err
		}
	}
}
