package origin

import (
	"context"
	"fmt"
	"path/filepath"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/wire"
)

// Importer adds chunks to the origin of a store that is not running.
type Importer struct {
	metrics *metrics
	// One of replica and bucket is set.
	replica *replica
	bucket  *bucket
	// isPrepared is set once bucket.prepareRestore has succeeded.
	isPrepared bool
}

// NewImporter opens the origin that config's DataDirectory and URL name.
func NewImporter(config Config) (i *Importer, err error) {
	i = &Importer{metrics: newMetrics(nil)}
	if config.URL == "" {
		i.replica, err = openReplica(filepath.Join(config.DataDirectory, replicaDirectoryName), i.metrics)
	} else {
		config.DataDirectory = "" // It must stay empty if the import fails.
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
	if i.bucket == nil {
		return i.replica.write(chunks, true)
	}
	// The client repeats neither a truncated listing nor an upload that was corrupted on its way.
	for delays, attempt := retry.NewBackoff(minUploadRetryDelay, maxUploadRetryDelay), 1; ; attempt++ {
		err := i.upload(ctx, chunks)
		if err == nil || attempt == bucketRetryCount || status.Code(err) == codes.PermissionDenied || !delays.Sleep(ctx) {
			return err
		}
	}
}

func (i *Importer) upload(ctx context.Context, chunks []storedChunk) error {
	if !i.isPrepared {
		if err := i.bucket.prepareRestore(ctx); err != nil {
			return i.bucket.reportUploadError(ctx, err)
		}
		i.isPrepared = true
	}
	return i.bucket.upload(ctx, chunks)
}

// Close releases the store's files.
func (i *Importer) Close() error {
	if i.replica == nil {
		return nil
	}
	return i.replica.log.Close()
}
