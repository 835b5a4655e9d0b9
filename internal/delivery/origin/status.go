package origin

import (
	"context"
	"fmt"
	"slices"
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

// Replication is the state of the whole origin.
type Replication struct {
	// IsReplicated means that every chunk of every version is valid on all of its replicas. It is false while any
	// store is unreachable.
	IsReplicated bool
	// Problems holds the causes that may need an operator, and Warnings what needs one but endangers no chunk.
	Problems, Warnings []string
}

// GetReplication compares the stores with each other and with the catalog.
func GetReplication(ctx context.Context, endpoint *transport.Endpoint, router StoreLister) Replication {
	return checkReplication(ctx, endpoint, router.Stores())
}

// IsCompleteOn reports whether stores need no chunk of any other store. With a bucket, no store keeps chunks.
func (s *Service) IsCompleteOn(ctx context.Context, stores []*wire.Store) bool {
	return s.config.URL != "" || checkReplication(ctx, s.config.Endpoint, stores).IsReplicated
}

func checkReplication(ctx context.Context, endpoint *transport.Endpoint, stores []*wire.Store) Replication {
	statuses, err := askStores(stores, func(store *wire.Store) (*wire.OriginReplicationStatus, error) {
		return getReplicationStatus(ctx, endpoint, store)
	})
	if err != nil {
		return Replication{}
	}
	replication := Replication{IsReplicated: areSynchronized(stores, statuses)}
	for index, status := range statuses {
		if status.Location != statuses[0].Location {
			replication = Replication{Problems: []string{fmt.Sprintf("store %s keeps chunks in %s, and store %s in %s; give every store the same --origin",
				stores[0].Name, statuses[0].Location, stores[index].Name, status.Location)}}
			break
		}
	}
	audits, _ := askStores(stores, func(store *wire.Store) (*wire.OriginAudit, error) { // A store that fails counts as incomplete.
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		return newControlClient(endpoint, store).AuditChunks(ctx, &wire.Empty{})
	})
	for _, audit := range audits {
		replication.IsReplicated = replication.IsReplicated && audit.GetIsComplete() && slices.Equal(audit.GetStores(), wire.ListMemberKeys(stores))
		replication.Problems = appendDistinct(replication.Problems, audit.GetProblem())
		replication.Warnings = appendDistinct(replication.Warnings, audit.GetWarning())
	}
	return replication
}

func appendDistinct(texts []string, text string) []string {
	if text == "" || slices.Contains(texts, text) {
		return texts
	}
	return append(texts, text)
}

// areSynchronized reports whether every store has verified its chunks, and has copied them to the others.
func areSynchronized(stores []*wire.Store, statuses []*wire.OriginReplicationStatus) bool {
	for source, status := range statuses {
		if !status.Scrubbed {
			return false
		}
		for target, store := range stores {
			if generation, found := status.SynchronizedGenerations[store.Name]; target != source && (!found || generation != statuses[target].Generation) {
				return false
			}
		}
	}
	return true
}
