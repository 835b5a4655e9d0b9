package origin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	uploadBatchBytes  = 1 << 20
	uploadBatchCount  = 512
	uploadConcurrency = 24
	// uploadTimeout bounds all attempts for one batch, including its wait behind other hosts' batches.
	uploadTimeout = 3 * time.Minute
)

// Uploader is a chunk.Sink that stores chunks in the origin. It sends each batch to one store, which
// replicates it, and skips chunks that the origin has. It is safe for concurrent use.
type Uploader struct {
	endpoint *transport.Endpoint
	router   StoreLister
	slots    *semaphore.Weighted
	newBytes atomic.Int64
	// slowStores holds the names of stores whose last attempt failed or exceeded uploadHedgeDelay.
	slowStores sync.Map
	// hedgeSlots has an element for each batch that may have attempts open at two reachable stores.
	hedgeSlots chan struct{}
	// probeStore fails if a store does not answer a call that does no work.
	probeStore func(context.Context, *wire.Store) error
	// storeNames is the list of stores from before the first chunk of seen.
	storeNames []string
	// hasUsedOtherList is set if a chunk of seen may have been acknowledged for another list than storeNames.
	hasUsedOtherList atomic.Bool

	mu         sync.Mutex
	seen       map[chunk.Hash]struct{}
	batch      []storedChunk
	batchBytes int
	err        error
}

// NewUploader returns an uploader for one snapshot or working set.
func NewUploader(endpoint *transport.Endpoint, router StoreLister) *Uploader {
	return &Uploader{
		endpoint: endpoint, router: router, slots: semaphore.NewWeighted(uploadConcurrency), storeNames: wire.ListMemberKeys(router.Stores()), seen: map[chunk.Hash]struct{}{},
		hedgeSlots: make(chan struct{}, maxHedgedBatchCount),
		probeStore: func(ctx context.Context, store *wire.Store) error {
			return checkReachable(ctx, endpoint, singleStore{store})
		},
	}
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

// ConfirmChunks returns wire.ListMemberKeys of the current stores once every chunk is durable on them. If the list has changed, it
// uploads from source what they lack: the drain of a store waits only for the chunks of committed versions.
// It follows Flush, and must not overlap another call.
func (u *Uploader) ConfirmChunks(ctx context.Context, source chunk.Source) (storeNames []string, err error) {
	for {
		if storeNames = wire.ListMemberKeys(u.router.Stores()); !u.hasUsedOtherList.Swap(false) && slices.Equal(storeNames, u.storeNames) {
			return storeNames, nil
		}
		hashes := slices.Collect(maps.Keys(u.seen))
		u.storeNames = storeNames
		clear(u.seen)
		for _, hash := range hashes {
			stored, err := source.Get(ctx, hash)
			if err != nil {
				return nil, fmt.Errorf("upload chunk %s again: %w", hash, err)
			}
			if err := u.Put(ctx, hash, stored); err != nil {
				return nil, err
			}
		}
		if _, err := u.Flush(ctx); err != nil {
			return nil, err
		}
	}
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
	hashes := chunk.JoinHashes(listHashes(batch))
	missing, err := callAnyStore(ctx, u, func(ctx context.Context, store *wire.Store, storeNames []string) (*wire.HashList, error) {
		return newBulkClient(u.endpoint, store).Retain(ctx, &wire.HashList{Hashes: hashes, Stores: storeNames})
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
	_, err = callAnyStore(ctx, u, func(ctx context.Context, store *wire.Store, storeNames []string) (*wire.Empty, error) {
		return u.sendBatch(ctx, store, &wire.ChunkBatch{Hashes: message.Hashes, Stored: message.Stored, Stores: storeNames}, byteCount)
	})
	return err
}

// sendBatch sends no chunk until the store has admitted the call.
func (u *Uploader) sendBatch(ctx context.Context, store *wire.Store, batch *wire.ChunkBatch, byteCount int) (*wire.Empty, error) {
	stream, err := newBulkClient(u.endpoint, store).Upload(ctx)
	if err != nil {
		return nil, err
	}
	// CloseAndRecv returns the reason for a missing header or a failed Send.
	if header, _ := stream.Header(); header != nil {
		if err := u.endpoint.WaitToSend(ctx, transport.ClassBulk, byteCount); err != nil {
			return nil, err
		}
		_ = stream.Send(batch)
	}
	return stream.CloseAndRecv()
}
