package origin

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// ReplicaSource is a chunk.Source that reads from the stores outside the read budget, for repair and
// backup.
type ReplicaSource struct {
	Endpoint *transport.Endpoint
	Router   StoreLister
}

// Get implements chunk.Source.
func (s ReplicaSource) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	err := fmt.Errorf("read a replica of chunk %s: %w", hash, chunk.ErrNotFound)
	for _, store := range tree.RankStores(s.Router.Stores(), hash) {
		callCtx, cancel := context.WithTimeout(ctx, replicaTimeout)
		batch, callErr := newBulkClient(s.Endpoint, store).ReadReplica(callCtx, &wire.HashList{Hashes: hash[:]})
		cancel()
		if callErr == nil && len(batch.Stored) == 1 && chunk.Verify(hash, batch.Stored[0]) == nil {
			return batch.Stored[0], nil
		}
		err = errors.Join(err, callErr)
	}
	return nil, err
}

// Importer adds chunks to the origin of a store that is not running.
type Importer struct {
	metrics *metrics
	// One of replica and bucket is set.
	replica *replica
	bucket  *bucket
}

// NewImporter opens the origin that config's DataDirectory and URL name.
func NewImporter(config Config) (i *Importer, err error) {
	i = &Importer{metrics: newMetrics(nil)}
	if config.URL == "" {
		i.replica, err = openReplica(filepath.Join(config.DataDirectory, replicaDirectoryName), i.metrics)
	} else {
		i.bucket, err = openBucket(config, i.metrics)
	}
	if err != nil {
		return nil, fmt.Errorf("open origin: %w", err)
	}
	return i, nil
}

// Import verifies chunks, and returns when they are durable.
func (i *Importer) Import(ctx context.Context, batch *wire.ChunkBatch) error {
	chunks, err := verifyBatch(batch, i.metrics)
	if err != nil {
		return err
	}
	if i.bucket != nil {
		return i.bucket.upload(ctx, chunks)
	}
	return i.replica.write(chunks)
}

// Close releases the store's files.
func (i *Importer) Close() error {
	if i.replica == nil {
		return nil
	}
	return i.replica.log.Close()
}
