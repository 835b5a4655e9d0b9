package origin

import (
	"context"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// statusTimeout bounds a call that does no work, such as one to a paused store.
const statusTimeout = 2 * time.Second

// GetReadBytes returns every byte that the origin has sent for a version. Stores share their counts, so
// it includes those of stores that are down or were wiped, except for their last 100 ms.
func GetReadBytes(ctx context.Context, endpoint *transport.Endpoint, router StoreLister, version chunk.Hash) (uint64, error) {
	replies, err := askStores(router.Stores(), func(store *wire.Store) (*wire.ReadCounts, error) {
		return mergeReadCounts(ctx, endpoint, store, &wire.ReadCounts{Version: version[:]})
	})
	byProcess := map[uint64]uint64{}
	for _, reply := range replies {
		if reply != nil {
			err = nil
		}
		for _, count := range reply.GetCounts() {
			byProcess[count.ProcessId] = max(byProcess[count.ProcessId], count.ByteCount)
		}
	}
	if err != nil {
		return 0, fmt.Errorf("get origin read count of version %s: %w", version, err)
	}
	var total uint64
	for _, byteCount := range byProcess {
		total += byteCount
	}
	return total, nil
}

func mergeReadCounts(ctx context.Context, endpoint *transport.Endpoint, store *wire.Store, counts *wire.ReadCounts) (*wire.ReadCounts, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return newControlClient(endpoint, store).MergeReadCounts(ctx, counts)
}

func getReplicationStatus(ctx context.Context, endpoint *transport.Endpoint, store *wire.Store) (*wire.OriginReplicationStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return newControlClient(endpoint, store).GetReplicationStatus(ctx, &wire.Empty{})
}

// IsFullyReplicated reports whether every chunk is valid on all of its replicas. It is false while any
// store is unreachable, and fails only when ctx ends.
func IsFullyReplicated(ctx context.Context, endpoint *transport.Endpoint, router StoreLister) (bool, error) {
	return checkReplication(ctx, endpoint, router.Stores()) == nil, ctx.Err()
}

// checkReplication returns the reason why the origin is not fully replicated, or nil.
func checkReplication(ctx context.Context, endpoint *transport.Endpoint, stores []*wire.Store) error {
	statuses, err := askStores(stores, func(store *wire.Store) (*wire.OriginReplicationStatus, error) {
		return getReplicationStatus(ctx, endpoint, store)
	})
	if err != nil {
		return err
	}
	for source, status := range statuses {
		if !status.Scrubbed {
			return fmt.Errorf("%s is verifying its chunks", stores[source].Name)
		}
		for target, store := range stores {
			if generation, found := status.SynchronizedGenerations[store.Name]; target != source && (!found || generation != statuses[target].Generation) {
				return fmt.Errorf("%s may lack chunks of %s", store.Name, stores[source].Name)
			}
		}
	}
	return nil
}
