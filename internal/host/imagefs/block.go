package imagefs

import (
	"sync"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// The spare capacity of a buffer lets the decompressor use its fastest copy loop.
var bufferPool = sync.Pool{New: func() any { return new(make([]byte, 0, chunk.Size+64)) }}

func acquireBuffer() *[]byte { return bufferPool.Get().(*[]byte) }

// blockKey names a pack of set or, if set is nil, a data chunk.
type blockKey struct {
	set   *manifest.WorkingSet
	index int
}

// block is a decompressed chunk. data and err are valid once loaded is closed.
type block struct {
	key    blockKey
	loaded chan struct{}
	data   *[]byte
	err    error
	// referenceCount is guarded by blockCache.mutex.
	referenceCount int
}

// blockCache shares each block among its concurrent users, and keeps the last data chunk, because
// the next fault is often in it.
type blockCache struct {
	mutex  sync.Mutex
	blocks map[blockKey]*block
	last   *block
}

// acquireBlock returns a loaded block, which the caller must release.
func (v *Volume) acquireBlock(key blockKey) (*block, error) {
	b, isNew := v.blocks.addReference(key)
	if isNew {
		v.loadBlock(b)
	}
	<-b.loaded
	if b.err != nil {
		v.blocks.release(b)
		return nil, b.err
	}
	if isNew && key.set == nil {
		v.blocks.setLast(b)
	}
	return b, nil
}

func (v *Volume) loadBlock(b *block) {
	defer close(b.loaded)
	b.data = acquireBuffer()
	if b.key.set != nil {
		*b.data, b.err = b.key.set.ReadPack(v.ctx, *b.data, b.key.index)
	} else {
		select {
		case <-v.installed:
			v.prefetchTable()
		default:
			// A subscription would queue behind the rest of the working sets.
		}
		if _, isKnown := v.manifest.PeekChunkHash(b.key.index); !isKnown {
			v.source.expediteFetch(v.ctx, v.manifest.GetTableChunk(b.key.index))
		}
		*b.data, b.err = v.manifest.ReadChunk(v.ctx, (*b.data)[:0], b.key.index)
	}
}

func (c *blockCache) addReference(key blockKey) (b *block, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b = c.blocks[key]; b == nil {
		if c.blocks == nil {
			c.blocks = map[blockKey]*block{}
		}
		b, isNew = &block{key: key, loaded: make(chan struct{})}, true
		c.blocks[key] = b
	}
	b.referenceCount++
	return b, isNew
}

func (c *blockCache) setLast(b *block) {
	c.mutex.Lock()
	previous := c.last
	c.last = b
	b.referenceCount++
	c.mutex.Unlock()
	if previous != nil {
		c.release(previous)
	}
}

func (c *blockCache) release(b *block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b.referenceCount--; b.referenceCount == 0 {
		delete(c.blocks, b.key)
		bufferPool.Put(b.data)
	}
}
