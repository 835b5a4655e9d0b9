package origin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	uploadBatchBytes  = 1 << 20
	uploadBatchCount  = 512
	uploadConcurrency = 24
	// uploadTimeout bounds all attempts for one batch, including its wait behind other hosts' batches.
	uploadTimeout = 3 * time.Minute
	// uploadHedgeDelay is how long a call may take before it is repeated on another store. The first
	// attempt continues, so that a slow bucket or link cannot make every attempt fail.
	uploadHedgeDelay = 2 * time.Second
	// The delay after a failed attempt doubles, since each one makes the stores verify the batch again.
	minUploadRetryDelay = 100 * time.Millisecond
	maxUploadRetryDelay = 2 * time.Second
)

// Uploader is a chunk.Sink that stores chunks in the origin. It sends each batch to one store, which
// replicates it, and skips chunks that the origin has. It is safe for concurrent use.
type Uploader struct {
	endpoint *transport.Endpoint
	router   StoreLister
	slots    *semaphore.Weighted
	newBytes atomic.Int64
	// slowStores holds the names of stores whose last attempt failed or was hedged.
	slowStores sync.Map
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
	missing, err := callAnyStore(ctx, u, func(ctx context.Context, client wire.OriginClient, storeNames []string) (*wire.HashList, error) {
		return client.Retain(ctx, &wire.HashList{Hashes: hashes, Stores: storeNames})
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
	_, err = callAnyStore(ctx, u, func(ctx context.Context, client wire.OriginClient, storeNames []string) (*wire.Empty, error) {
		return u.sendBatch(ctx, client, &wire.ChunkBatch{Hashes: message.Hashes, Stored: message.Stored, Stores: storeNames}, byteCount)
	})
	return err
}

// sendBatch sends no chunk until the store has admitted the call.
func (u *Uploader) sendBatch(ctx context.Context, client wire.OriginClient, batch *wire.ChunkBatch, byteCount int) (*wire.Empty, error) {
	stream, err := client.Upload(ctx)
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

// callAnyStore makes an idempotent call on one store after another, until an attempt succeeds, ctx ends,
// or most stores have refused it for good. Each store has at most one attempt open. Each attempt gets wire.ListMemberKeys of the current stores.
func callAnyStore[Reply any](ctx context.Context, u *Uploader, call func(context.Context, wire.OriginClient, []string) (*Reply, error)) (*Reply, error) {
	type outcome struct {
		store string
		reply *Reply
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, isOpen := make(chan outcome), map[string]bool{}
	var lastErr error
	isDenied := map[string]bool{}
	delays := retry.NewBackoff(minUploadRetryDelay, maxUploadRetryDelay)
	for ctx.Err() == nil {
		stores := u.router.Stores()
		store, storeNames := u.selectStore(stores, isOpen), wire.ListMemberKeys(stores)
		if !slices.Equal(storeNames, u.storeNames) {
			u.hasUsedOtherList.Store(true)
		}
		if store != nil {
			isOpen[store.Name] = true
			go func() {
				reply, err := call(ctx, newBulkClient(u.endpoint, store), storeNames)
				select {
				case outcomes <- outcome{store.Name, reply, err}:
				case <-ctx.Done():
				}
			}()
		}
		select {
		case ended := <-outcomes:
			if ended.err == nil || status.Code(ended.err) == codes.InvalidArgument {
				u.slowStores.Delete(ended.store)
				return ended.reply, ended.err
			}
			if code := status.Code(ended.err); code == codes.PermissionDenied || code == codes.FailedPrecondition {
				if isDenied[ended.store] = true; 2*len(isDenied) > len(u.router.Stores()) {
					return nil, fmt.Errorf("%s: %s", ended.store, status.Convert(ended.err).Message())
				}
			}
			delete(isOpen, ended.store)
			u.slowStores.Store(ended.store, struct{}{})
			if delays.Sleep(ctx) {
				lastErr = fmt.Errorf("%s: %w", ended.store, ended.err)
			}
		case <-time.After(uploadHedgeDelay):
			u.slowStores.Store(store.GetName(), struct{}{})
		case <-ctx.Done():
		}
	}
	return nil, cmp.Or(lastErr, fmt.Errorf("no store answered: %w", ctx.Err()))
}

// selectStore returns a random store without an open attempt, or nil. It prefers those not known to be slow.
func (u *Uploader) selectStore(stores []*wire.Store, isOpen map[string]bool) (selected *wire.Store) {
	for _, index := range rand.Perm(len(stores)) {
		if isOpen[stores[index].Name] {
			continue
		}
		selected = stores[index]
		if _, isSlow := u.slowStores.Load(selected.Name); !isSlow {
			break
		}
	}
	return selected
}
