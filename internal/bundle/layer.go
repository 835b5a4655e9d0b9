package bundle

import (
	"bytes"
	"context"
	"io"
	"maps"
	"sync"
	"time"
)

// cacheLifetime bounds how long a change to the machine's files goes unnoticed.
const cacheLifetime = time.Minute

// Cache lets calls of Write share the work of listing and compressing the
// machine's files, which is nearly all the work for a small package. The zero
// value is ready, and it is safe for concurrent use.
type Cache struct {
	layers sync.Map // layerKey to *layer
}

type layerKey struct {
	runtime, interpreter string
}

// layer is the part of a root that does not depend on the package. It is the
// first zstd frame of a bundle. A cached layer is immutable.
type layer struct {
	key   layerKey
	files tree
	// frame is nil until the layer has been written.
	frame []byte
}

// getLayer works on a nil Cache too.
func (c *Cache) getLayer(ctx context.Context, key layerKey) (*layer, error) {
	if c != nil {
		if cached, ok := c.layers.Load(key); ok {
			return cached.(*layer), nil
		}
	}
	b := newRootBuilder(tree{})
	err := b.addBaseSystem()
	switch {
	case err != nil:
	case key.runtime == RuntimePython:
		err = b.addPython(ctx, key.interpreter)
	case key.runtime == RuntimeNode:
		err = b.addNode(ctx, key.interpreter)
	}
	return &layer{key: key, files: b.root}, err
}

// writeLayer works on a nil Cache too.
func (c *Cache) writeLayer(ctx context.Context, w io.Writer, base *layer) error {
	if base.frame != nil {
		_, err := w.Write(base.frame)
		return err
	}
	if c == nil {
		return base.files.writeFrame(ctx, w, firstFrame)
	}
	var frame bytes.Buffer
	if err := base.files.writeFrame(ctx, io.MultiWriter(w, &frame), firstFrame); err != nil {
		return err
	}
	base.frame = frame.Bytes()
	if _, isCached := c.layers.LoadOrStore(base.key, base); !isCached {
		time.AfterFunc(cacheLifetime, func() { c.layers.Delete(base.key) })
	}
	return nil
}

// buildOverlay returns the entries that addEntries adds to the layer. It cannot replace any.
func (l *layer) buildOverlay(addEntries func(*rootBuilder) error) (tree, error) {
	b := newRootBuilder(maps.Clone(l.files))
	err := addEntries(b)
	for name := range l.files {
		delete(b.root, name)
	}
	return b.root, err
}
