package origin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	// diskReadTimeout is below the time after which a host would ask a second store.
	diskReadTimeout     = 4 * time.Second
	bucketProbeInterval = 200 * time.Millisecond
)

// A store whose disk or bucket does not answer still answers the hosts' probes, so each of their requests would wait for
// its own timeout. After one read has failed that way, the store refuses reads at once until the source answers again.

// timedReader bounds reads that the kernel does not let time out.
type timedReader struct {
	read    func(buffer []byte, hash chunk.Hash) ([]byte, error)
	timeout time.Duration
	// stalledCount is the number of reads that have timed out and not returned.
	stalledCount atomic.Int64
	// buffers holds *[]byte. A read that has timed out must not write to its caller's buffer.
	buffers sync.Pool
}

func (r *timedReader) checkReadable() error {
	if r.stalledCount.Load() > 0 {
		return fmt.Errorf("a read of its disk has not returned within %s", r.timeout)
	}
	return nil
}

func (r *timedReader) readInto(buffer []byte, hash chunk.Hash) ([]byte, error) {
	if err := r.checkReadable(); err != nil {
		return nil, err
	}
	own, _ := r.buffers.Get().(*[]byte)
	if own == nil {
		own = new([]byte)
	}
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		*own, err = r.read(*own, hash)
	}()
	timer := time.NewTimer(r.timeout)
	defer timer.Stop()
	select {
	case <-done:
		defer r.buffers.Put(own)
		if err != nil {
			return nil, err
		}
		return append(buffer[:0], *own...), nil
	case <-timer.C:
		r.stalledCount.Add(1)
		go func() {
			<-done
			r.stalledCount.Add(-1)
		}()
		return nil, fmt.Errorf("read chunk %s: no answer from the disk within %s", hash, r.timeout)
	}
}

func (b *bucket) checkReadable() error {
	if outage := b.outage.Load(); outage != nil {
		return *outage
	}
	return nil
}

// recordReadError starts an outage if a read got no part of an object, and no word that it is missing.
func (b *bucket) recordReadError(stored []byte, err error) {
	if err != nil && len(stored) == 0 && !errors.Is(err, chunk.ErrNotFound) && b.outage.CompareAndSwap(nil, &err) {
		b.outages <- struct{}{}
	}
}

// run scrubs the bucket, and ends each outage when the bucket answers a probe.
func (b *bucket) run(ctx context.Context) error {
	var scrub sync.WaitGroup
	defer scrub.Wait()
	scrub.Go(func() { (&bucketScrubber{bucket: b}).run(ctx) })
	for {
		select {
		case <-b.outages:
		case <-ctx.Done():
			return nil
		}
		for !b.probe(ctx) {
			if !clock.Sleep(ctx, bucketProbeInterval) {
				return nil
			}
		}
		b.outage.Store(nil)
	}
}

func (b *bucket) probe(ctx context.Context) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	_, err := b.hasObject(ctx, b.getCheckKey("probe"))
	return err == nil
}
