package versions

import (
	"context"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/wire"
)

// Retain starts having the cell's owners hold every chunk of version, unless that is in progress. The host
// retains one version at a time.
func (c *Cache) Retain(version *wire.Version) {
	hash := chunk.Hash(version.Manifest)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.config.DisableFill || c.retentions[hash] != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.retentions[hash] = cancel
	c.goroutines.Go(func() {
		defer cancel()
		if err := c.retainChunks(ctx, version); err != nil && ctx.Err() == nil {
			c.config.Logger.Warn("version not retained in the cell", "version", hash, "error", err)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.retentions, hash)
	})
}

func (c *Cache) retainChunks(ctx context.Context, version *wire.Version) error {
	c.retentionMutex.Lock()
	defer c.retentionMutex.Unlock()
	hash := chunk.Hash(version.Manifest)
	hashes, err := new(manifest.ChunkSet).AddVersion(ctx, c.config.Delivery.Source(hash), version)
	if err != nil {
		return err
	}
	return c.config.Delivery.Retain(ctx, hash, hashes)
}
