package origin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// failureMemory is how long a store that did not answer is asked last.
const failureMemory = time.Minute

// ReplicaSource is a chunk.Source that reads from the stores outside the read budget, for collection and
// backup. It is safe for concurrent use.
type ReplicaSource struct {
	readReplica func(ctx context.Context, store *wire.Store, request *wire.HashList) (*wire.ChunkBatch, error)
	router      StoreLister
	// failureTimes maps a store's name to when it last failed. Without it, a silent store would cost a
	// timeout for every chunk that it ranks first for.
	failureTimes sync.Map
}

// NewReplicaSource returns a source that reads from the stores that router lists.
func NewReplicaSource(endpoint *transport.Endpoint, router StoreLister) *ReplicaSource {
	return &ReplicaSource{router: router, readReplica: func(ctx context.Context, store *wire.Store, request *wire.HashList) (*wire.ChunkBatch, error) {
		return newBulkClient(endpoint, store).ReadReplica(ctx, request)
	}}
}

// Get implements chunk.Source. It reports chunk.ErrNotFound only if every store has.
func (s *ReplicaSource) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	stores, err := s.orderStores(hash), chunk.ErrNotFound
	if len(stores) == 0 {
		err = errNoStores
	}
	for _, store := range stores {
		callCtx, cancel := context.WithTimeout(ctx, replicaTimeout)
		batch, callErr := s.readReplica(callCtx, store, &wire.HashList{Hashes: hash[:]})
		cancel()
		if callErr == nil && len(batch.Stored) == 1 && chunk.Verify(hash, batch.Stored[0]) == nil {
			return batch.Stored[0], nil
		}
		if status.Code(callErr) == codes.NotFound {
			continue
		}
		if ctx.Err() == nil {
			s.failureTimes.Store(store.Name, time.Now())
		}
		err = fmt.Errorf("store %s: %w", store.Name, cmp.Or(callErr, chunk.ErrCorrupt))
	}
	return nil, fmt.Errorf("read a replica of chunk %s: %w", hash, err)
}

func (s *ReplicaSource) orderStores(hash chunk.Hash) []*wire.Store {
	var answering, failed []*wire.Store
	for _, store := range slices.Concat(tree.RankStores(s.router.Stores(), hash), tree.RankStores(ListRemovedStores(s.router), hash)) {
		if failureTime, found := s.failureTimes.Load(store.Name); found && time.Since(failureTime.(time.Time)) < failureMemory {
			failed = append(failed, store)
		} else {
			answering = append(answering, store)
		}
	}
	return slices.Concat(answering, failed)
}
