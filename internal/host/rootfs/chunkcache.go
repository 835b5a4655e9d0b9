package rootfs

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	// maxCachedChunkCount covers Python and Node.js together, or Java. With the default chunk size it is at most 256 MiB.
	maxCachedChunkCount = 16 << 10
	// cacheLifetime is how long after its last use the cache is emptied, so that an idle host holds none of it.
	cacheLifetime = 2 * time.Minute
)

// ChunkCache is a chunk.Source that spares successive builds the call to a store for each chunk of their runtime. It is apart
// from the host's cache of versions, whose contents the schedulers plan. Concurrent use is safe.
type ChunkCache struct {
	source chunk.Source
	chunks *lru.Cache[chunk.Hash, []byte]
	expiry *time.Timer
}

// NewChunkCache takes a source that verifies its chunks.
func NewChunkCache(source chunk.Source) *ChunkCache {
	chunks, _ := lru.New[chunk.Hash, []byte](maxCachedChunkCount) // fails only for a size below one
	return &ChunkCache{source: source, chunks: chunks, expiry: time.AfterFunc(cacheLifetime, chunks.Purge)}
}

// Get implements chunk.Source.
func (c *ChunkCache) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	defer c.expiry.Reset(cacheLifetime)
	if stored, isCached := c.chunks.Get(hash); isCached {
		return stored, nil
	}
	stored, err := c.source.Get(ctx, hash)
	if err == nil {
		c.chunks.Add(hash, stored)
	}
	return stored, err
}
