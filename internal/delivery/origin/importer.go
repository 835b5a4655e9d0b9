package origin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/durable"
	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/wire"
)

// importStallTimeout ends an import during which the bucket accepts no chunk. It exceeds the minute after which the
// client repeats a request without a response.
const importStallTimeout = 90 * time.Second

// Importer adds chunks to the origin of a store that is not running.
type Importer struct {
	metrics *metrics
	// One of replica and bucket is set.
	replica       *replica
	bucket        *bucket
	dataDirectory string
	stallTimeout  time.Duration
	// isPrepared is set once the bucket has the owner objects that precede the first chunk.
	isPrepared bool
	// isOmitted, if not nil, selects the chunks that replica does not get.
	isOmitted func(storedChunk) bool
}

// NewImporter opens the origin that config's DataDirectory and URL name.
func NewImporter(config Config) (i *Importer, err error) {
	i = &Importer{metrics: newMetrics(nil), dataDirectory: config.DataDirectory, stallTimeout: importStallTimeout}
	if config.URL == "" {
		if err = os.RemoveAll(filepath.Join(config.DataDirectory, checkedBucketFile)); err == nil { // A restore into a bucket may have crashed.
			i.replica, err = openReplica(filepath.Join(config.DataDirectory, replicaDirectoryName), i.metrics)
		}
	} else {
		config.DataDirectory = "" // It must stay empty if the import fails.
		i.bucket, err = openBucket(config, i.metrics)
	}
	if err != nil {
		return nil, fmt.Errorf("open origin: %w", err)
	}
	return i, nil
}

// LimitToStore makes Import write to disk only the chunks of which the store with the given name is a replica among stores.
// Import still verifies the others, and a bucket gets all.
func (i *Importer) LimitToStore(name string, stores []*wire.Store) {
	i.isOmitted = func(chunk storedChunk) bool { return !isReplica(stores, name, chunk.hash) }
}

// Import verifies chunks, and returns when they are durable.
func (i *Importer) Import(ctx context.Context, batch *wire.ChunkBatch) error {
	chunks, err := verifyBatch(batch, i.metrics)
	if err != nil {
		return err
	}
	if i.bucket == nil {
		if i.isOmitted != nil {
			chunks = slices.DeleteFunc(chunks, i.isOmitted)
		}
		return i.replica.write(chunks, true)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(i.stallTimeout, func() {
		cancel(fmt.Errorf("--origin %s accepted no chunk for %s", i.bucket.getLocation(), i.stallTimeout))
	})
	defer stallTimer.Stop()
	// The client repeats neither a truncated listing nor an upload that was corrupted on its way.
	for delays, attempt := retry.NewBackoff(minUploadRetryDelay, maxUploadRetryDelay), 1; ; attempt++ {
		err := i.upload(ctx, chunks, stallTimer)
		if err == nil || attempt == bucketRetryCount || status.Code(err) == codes.PermissionDenied || !delays.Sleep(ctx) {
			if cause := context.Cause(ctx); err != nil && cause != nil && !errors.Is(err, cause) {
				return fmt.Errorf("%w: %w", cause, err)
			}
			return err
		}
	}
}

func (i *Importer) upload(ctx context.Context, chunks []storedChunk, stallTimer *time.Timer) error {
	if !i.isPrepared {
		err := i.bucket.addRestoreOwner(ctx, i.dataDirectory)
		if err == nil {
			err = i.bucket.prepareRestore(ctx)
		}
		if err != nil {
			return i.bucket.reportUploadError(ctx, err)
		}
		// Without the record, the store would also start with no --origin, and so without its chunks.
		if err := durable.WriteFile(filepath.Join(i.dataDirectory, checkedBucketFile), []byte(i.bucket.formatRecord()), 0o600); err != nil {
			return err
		}
		i.isPrepared = true
	}
	return i.bucket.forEachKey(ctx, listHashes(chunks), func(ctx context.Context, index int, key string) error {
		err := i.bucket.putObject(ctx, key, chunks[index].stored)
		if err == nil {
			stallTimer.Reset(i.stallTimeout)
		}
		return err
	})
}

// Abort lets other clusters collect the chunks of a restore that has failed. It runs even if ctx has ended.
func (i *Importer) Abort(ctx context.Context) error {
	if i.bucket == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bucketTimeout)
	defer cancel()
	return i.bucket.removeRestoreOwner(ctx, i.dataDirectory)
}

// Close releases the store's files.
func (i *Importer) Close() error {
	if i.replica == nil {
		return nil
	}
	return i.replica.log.Close()
}
