package origin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/membership"
)

// S3 cannot restart an object's grace period and delete it conditionally, so a sweep excludes deploys
// instead. The sweep writes a lock object and then checks that no deploy intent is open. A deploy commits
// its intent and then checks that no lock exists. At least one of them sees the other.
const (
	// A lock expires after sweepLockLifetime, in case its store has died. The deletions under one lock
	// must end within sweepBatchTimeout, which leaves the rest for clock skew and requests in flight.
	sweepLockLifetime = 45 * time.Second
	sweepBatchTimeout = 10 * time.Second
	sweepBatchCount   = 1000
	sweepPollInterval = 100 * time.Millisecond
)

func (b *bucket) getLockPrefix() string { return b.prefix + "/locks/" }

// isLocked reports whether the bucket has an unexpired lock.
func (b *bucket) isLocked(ctx context.Context) (bool, error) {
	for lock := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.getLockPrefix(), Recursive: true}) {
		if lock.Err != nil {
			return false, fmt.Errorf("list s3://%s/%s: %w", b.name, b.getLockPrefix(), lock.Err)
		}
		if time.Since(lock.LastModified) < sweepLockLifetime {
			return true, nil
		}
	}
	return false, ctx.Err() // A listing that ctx interrupts ends without an error.
}

// waitForSweep returns when the bucket has no unexpired lock.
func (b *bucket) waitForSweep(ctx context.Context) error {
	for {
		if isLocked, err := b.isLocked(ctx); err != nil || !isLocked {
			return err
		}
		if !membership.SleepWithJitter(ctx, sweepPollInterval) {
			return ctx.Err()
		}
	}
}

// sweep does nothing except on the first store, because all stores share the bucket.
func (b *bucket) sweep(ctx context.Context, marker *marker) error {
	if stores := b.config.Router.Stores(); len(stores) == 0 || stores[0].Name != b.config.Endpoint.Name() {
		return nil
	}
	var garbage []chunk.Hash
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.getChunkPrefix(), Recursive: true}) {
		if object.Err != nil {
			return fmt.Errorf("list s3://%s/%s: %w", b.name, b.getChunkPrefix(), object.Err)
		}
		if hash, err := chunk.ParseHash(path.Base(object.Key)); err == nil && object.LastModified.Before(marker.cutoff) && !marker.live.Has(hash) {
			garbage = append(garbage, hash)
		}
	}
	for batch := range slices.Chunk(garbage, sweepBatchCount) {
		if err := b.deleteBatch(ctx, marker, batch); err != nil || marker.hasOpenIntent {
			return err
		}
	}
	return nil
}

// deleteBatch deletes those of hashes that are still garbage, unless a deploy is in progress.
func (b *bucket) deleteBatch(ctx context.Context, marker *marker, hashes []chunk.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, sweepBatchTimeout)
	defer cancel()
	lockKey := b.getLockPrefix() + rand.Text()
	if err := b.putObject(ctx, lockKey, []byte(b.config.Endpoint.Name())); err != nil {
		return err
	}
	markErr := marker.update(ctx)
	if markErr == nil && !marker.hasOpenIntent {
		if err := b.deleteChunks(ctx, slices.DeleteFunc(hashes, marker.live.Has)); err != nil {
			return err // Deletions may still be in flight, so the lock is left to expire.
		}
	}
	return errors.Join(markErr, b.client.RemoveObject(ctx, b.name, lockKey, minio.RemoveObjectOptions{}))
}

func (b *bucket) deleteChunks(ctx context.Context, hashes []chunk.Hash) error {
	objects := make([]minio.ObjectInfo, len(hashes))
	for index, hash := range hashes {
		objects[index].Key = b.getKey(hash)
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return fmt.Errorf("delete from s3://%s: %w", b.name, err)
	}
	for result := range results {
		if result.Err != nil {
			return fmt.Errorf("delete s3://%s/%s: %w", b.name, result.ObjectName, result.Err)
		}
	}
	b.metrics.collectedChunks.Add(float64(len(hashes)))
	return ctx.Err()
}
