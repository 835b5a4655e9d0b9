package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	uploadBatchBytes  = 1 << 20
	uploadBatchCount  = 512
	uploadConcurrency = 24
	// uploadTimeout bounds all attempts for one batch. The first attempt may take firstAttemptTimeout,
	// and the timeout doubles after each round of the stores.
	uploadTimeout       = time.Minute
	firstAttemptTimeout = 2 * time.Second
	uploadRetryDelay    = 100 * time.Millisecond
)

// Uploader is a chunk.Sink that stores chunks in the origin. It sends each batch to one store, which
// replicates it, and skips chunks that the origin has. It is safe for concurrent use.
type Uploader struct {
	endpoint *transport.Endpoint
	router   StoreLister
	slots    *semaphore.Weighted
	newBytes atomic.Int64
	// failedStores holds the names of stores whose last attempt failed. They are tried last.
	failedStores sync.Map

	mu         sync.Mutex
	seen       map[chunk.Hash]struct{}
	batch      []storedChunk
	batchBytes int
	err        error
}

// NewUploader returns an uploader for one snapshot or working set.
func NewUploader(endpoint *transport.Endpoint, router StoreLister) *Uploader {
	return &Uploader{endpoint: endpoint, router: router, slots: semaphore.NewWeighted(uploadConcurrency), seen: map[chunk.Hash]struct{}{}}
}

// Put queues a chunk, and blocks while too many are in flight. It fails once any upload has failed.
// An upload that it starts outlives ctx.
func (u *Uploader) Put(ctx context.Context, hash chunk.Hash, stored []byte) error {
	u.mu.Lock()
	if _, isDuplicate := u.seen[hash]; !isDuplicate {
		u.seen[hash] = struct{}{}
		u.batch = append(u.batch, storedChunk{hash: hash, stored: stored})
		u.batchBytes += len(stored)
	}
	isFull := u.batchBytes >= uploadBatchBytes || len(u.batch) >= uploadBatchCount
	u.mu.Unlock()
	if isFull {
		u.startBatch(ctx)
	}
	return u.recordError(nil)
}

// Flush returns when the chunks of all Put calls that have returned are durable. It reports the stored
// bytes that the origin did not have before.
func (u *Uploader) Flush(ctx context.Context) (newBytes int64, err error) {
	u.startBatch(ctx)
	if err := u.slots.Acquire(ctx, uploadConcurrency); err != nil {
		return 0, fmt.Errorf("upload chunks: %w", err)
	}
	u.slots.Release(uploadConcurrency)
	return u.newBytes.Load(), u.recordError(nil)
}

// recordError keeps the first error and returns it.
func (u *Uploader) recordError(err error) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.err == nil && err != nil {
		u.err = fmt.Errorf("upload chunks: %w", err)
	}
	return u.err
}

// startBatch takes its slot before the batch, so that Flush waits for every chunk that has left u.batch.
func (u *Uploader) startBatch(ctx context.Context) {
	if err := u.slots.Acquire(ctx, 1); err != nil {
		_ = u.recordError(err)
		return
	}
	u.mu.Lock()
	batch := u.batch
	u.batch, u.batchBytes = nil, 0
	u.mu.Unlock()
	go func() {
		defer u.slots.Release(1)
		if len(batch) > 0 {
			_ = u.recordError(u.uploadBatch(context.WithoutCancel(ctx), batch))
		}
	}()
}

func (u *Uploader) uploadBatch(ctx context.Context, batch []storedChunk) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	var missing *wire.HashList
	err := u.callAnyStore(ctx, 0, func(ctx context.Context, client wire.OriginClient) (err error) {
		missing, err = client.Retain(ctx, &wire.HashList{Hashes: chunk.JoinHashes(listHashes(batch))})
		return err
	})
	if err != nil {
		return err
	}
	missingHashes, err := chunk.SplitHashes(missing.Hashes)
	if err != nil || len(missingHashes) == 0 {
		return err
	}
	message, byteCount := encodeBatch(slices.DeleteFunc(batch, func(queued storedChunk) bool { return !slices.Contains(missingHashes, queued.hash) }))
	u.newBytes.Add(int64(byteCount))
	return u.callAnyStore(ctx, byteCount, func(ctx context.Context, client wire.OriginClient) error {
		_, err := client.Upload(ctx, message)
		return err
	})
}

// callAnyStore repeats a call that sends byteCount bytes on one store after another, until it succeeds
// or ctx ends.
func (u *Uploader) callAnyStore(ctx context.Context, byteCount int, call func(context.Context, wire.OriginClient) error) error {
	var lastErr error
	for timeout := firstAttemptTimeout; ; timeout = min(2*timeout, uploadTimeout) {
		for _, store := range u.orderStores() {
			if byteCount > 0 {
				if err := u.endpoint.WaitToSend(ctx, transport.ClassBulk, byteCount); err != nil {
					return errors.Join(err, lastErr)
				}
			}
			attemptCtx, cancel := context.WithTimeout(ctx, timeout)
			err := call(attemptCtx, newBulkClient(u.endpoint, store))
			cancel()
			if err == nil || status.Code(err) == codes.InvalidArgument {
				u.failedStores.Delete(store.Name)
				return err
			}
			if ctx.Err() == nil {
				lastErr = fmt.Errorf("%s: %w", store.Name, err)
			}
			u.failedStores.Store(store.Name, struct{}{})
		}
		if !membership.SleepWithJitter(ctx, uploadRetryDelay) {
			return cmp.Or(lastErr, errNoStores)
		}
	}
}

// orderStores returns the stores in random order, with those that have failed at the end.
func (u *Uploader) orderStores() []*wire.Store {
	var working, failed []*wire.Store
	stores := u.router.Stores()
	for _, index := range rand.Perm(len(stores)) {
		if _, hasFailed := u.failedStores.Load(stores[index].Name); hasFailed {
			failed = append(failed, stores[index])
		} else {
			working = append(working, stores[index])
		}
	}
	return append(working, failed...)
}
