package origin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// S3 cannot restart an object's grace period and delete it conditionally. A sweep therefore writes a lock object that
// lists the keys to delete, and then checks that no deploy intent is open. A deploy commits its intent, then reads the
// locks, and uses no key that one lists. At least one of them sees the other.
//
// A deletion that was not answered can still be executed at any time, so its lock stays.
const (
	// sweepLockLifetime only bounds the number of locks. S3 refuses a request 15 minutes after it was signed.
	sweepLockLifetime = 30 * 24 * time.Hour
	sweepBatchTimeout = time.Minute
	sweepBatchCount   = 1000
	// maxCachedLockCount bounds the memory for the contents of locks.
	maxCachedLockCount = 1024
)

// lockedKeys holds the sorted keys of each lock.
type lockedKeys [][]string

func (l lockedKeys) contains(key string) bool {
	return slices.ContainsFunc(l, func(keys []string) bool {
		_, found := slices.BinarySearch(keys, key)
		return found
	})
}

// selectKey returns the first of a chunk's keys that no deletion in flight can affect.
func (b *bucket) selectKey(hash chunk.Hash, locked lockedKeys) string {
	key := b.getKey(hash)
	for number := 1; locked.contains(key); number++ {
		key = fmt.Sprintf("%s%s%d", b.getKey(hash), keySuffixSeparator, number)
	}
	return key
}

func parseKey(key string) (chunk.Hash, error) {
	name, _, _ := strings.Cut(path.Base(key), keySuffixSeparator)
	return chunk.ParseHash(name)
}

func (b *bucket) getLockPrefix() string { return b.prefix + "/locks/" }

func (b *bucket) listLockedKeys(ctx context.Context) (locked lockedKeys, err error) {
	for lock, err := range b.listObjects(ctx, b.getLockPrefix()) {
		if err != nil {
			return nil, err
		}
		keys, isCached := b.lockContents.Get(lock.Key)
		if !isCached {
			content, err := b.getObject(ctx, lock.Key, math.MaxInt64)
			if errors.Is(err, chunk.ErrNotFound) {
				continue // Its deletion has ended.
			} else if err != nil {
				return nil, err
			}
			keys = strings.Split(string(content), "\n")
			b.lockContents.Add(lock.Key, keys)
		}
		locked = append(locked, keys)
	}
	return locked, nil
}

// sweep does nothing except on the first store, because all stores share the bucket.
func (b *bucket) sweep(ctx context.Context, marker *marker) error {
	if stores := b.config.Router.Stores(); len(stores) == 0 || stores[0].Name != b.config.Endpoint.Name() {
		return nil
	}
	var garbage []string
	presentLive := map[chunk.Hash]struct{}{}
	for object, err := range b.listObjects(ctx, b.getChunkPrefix()) {
		if err != nil {
			return err
		}
		if hash, err := parseKey(object.Key); err == nil && marker.live.Has(hash) {
			presentLive[hash] = struct{}{}
		} else if err == nil && object.LastModified.Before(marker.cutoff) {
			garbage = append(garbage, object.Key)
		}
	}
	if len(presentLive) < marker.live.Len() {
		b.advanceGeneration()
	}
	if owners, err := b.claimPrefix(ctx); err != nil || len(owners.others) > 0 {
		return err
	}
	for batch := range slices.Chunk(garbage, sweepBatchCount) {
		if isDeleted, err := b.deleteBatch(ctx, marker, batch); err != nil || !isDeleted {
			return err
		}
	}
	return b.removeExpiredLocks(ctx)
}

// deleteBatch deletes those of keys that are still garbage, unless a deploy is in progress or the prefix has another owner.
func (b *bucket) deleteBatch(ctx context.Context, marker *marker, keys []string) (isDeleted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, sweepBatchTimeout)
	defer cancel()
	lockKey := b.getLockPrefix() + rand.Text()
	slices.Sort(keys)
	if err := b.putObject(ctx, lockKey, []byte(strings.Join(keys, "\n"))); err != nil {
		return false, err
	}
	owners, err := b.claimPrefix(ctx)
	if err == nil {
		err = marker.update(ctx)
	}
	if isDeleted = err == nil && len(owners.others) == 0 && !marker.hasOpenIntent; isDeleted {
		err = b.deleteObjects(ctx, slices.DeleteFunc(keys, func(key string) bool {
			hash, _ := parseKey(key) // sweep has parsed it.
			return marker.live.Has(hash)
		}))
		if err != nil && !isPermanentRefusal(err) {
			return false, err
		}
	}
	return isDeleted, errors.Join(err, b.client.RemoveObject(ctx, b.name, lockKey, minio.RemoveObjectOptions{}))
}

// deleteObjects makes a single attempt, because the answer to a retry says nothing about the attempt before it.
func (b *bucket) deleteObjects(ctx context.Context, keys []string) error {
	objects := make([]minio.ObjectInfo, len(keys))
	for index, key := range keys {
		objects[index].Key = key
	}
	results, err := b.singleAttemptClient.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return fmt.Errorf("delete from s3://%s: %w", b.name, err)
	}
	for result := range results {
		if result.Err != nil {
			return fmt.Errorf("delete s3://%s/%s: %w", b.name, result.ObjectName, result.Err)
		}
	}
	b.metrics.collectedChunks.Add(float64(len(keys)))
	return ctx.Err()
}

func (b *bucket) removeExpiredLocks(ctx context.Context) error {
	for lock, err := range b.listObjects(ctx, b.getLockPrefix()) {
		if err == nil && time.Since(lock.LastModified) > sweepLockLifetime {
			err = b.client.RemoveObject(ctx, b.name, lock.Key, minio.RemoveObjectOptions{})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
