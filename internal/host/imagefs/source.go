package imagefs

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// prefetchSource is a chunk.Source that answers the first Get of a subscribed chunk from its
// subscription. Every other Get goes to the fault source, with retries until the timeout.
type prefetchSource struct {
	faultSource chunk.Source
	subscribe   SubscribeFunc
	timeout     time.Duration

	mutex sync.Mutex
	// deliveries holds one channel for each subscribed chunk that no Get has asked for. The channel
	// yields the chunk, or is closed if the subscription ended without it.
	deliveries map[chunk.Hash]chan []byte
}

func newPrefetchSource(faultSource chunk.Source, subscribe SubscribeFunc, timeout time.Duration) *prefetchSource {
	return &prefetchSource{faultSource: faultSource, subscribe: subscribe, timeout: timeout, deliveries: map[chunk.Hash]chan []byte{}}
}

func (s *prefetchSource) startPrefetch(ctx context.Context, hashes []chunk.Hash) {
	if s.subscribe == nil || len(hashes) == 0 {
		return
	}
	var distinct []chunk.Hash
	var deliveries []chan []byte
	s.mutex.Lock()
	for _, hash := range hashes {
		if s.deliveries[hash] == nil {
			s.deliveries[hash] = make(chan []byte, 1)
			distinct, deliveries = append(distinct, hash), append(deliveries, s.deliveries[hash])
		}
	}
	s.mutex.Unlock()
	go func() {
		// An error needs no handling: the fault source serves what is missing.
		_ = s.subscribe(ctx, distinct, func(index int, stored []byte) { deliveries[index] <- stored })
		for _, delivery := range deliveries {
			close(delivery)
		}
	}()
}

// takeDelivery returns nil if hash is not subscribed.
func (s *prefetchSource) takeDelivery(hash chunk.Hash) <-chan []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delivery := s.deliveries[hash]
	delete(s.deliveries, hash)
	return delivery
}

func (s *prefetchSource) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	if delivery := s.takeDelivery(hash); delivery != nil {
		select {
		case stored, isDelivered := <-delivery:
			if isDelivered {
				return stored, nil
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		stored, err := s.faultSource.Get(ctx, hash)
		if err == nil || errors.Is(err, chunk.ErrNotFound) {
			return stored, err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, err
		}
	}
}
