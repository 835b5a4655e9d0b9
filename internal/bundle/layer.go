package bundle

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// cacheLifetime bounds how long a change to the machine's files goes unnoticed.
	cacheLifetime = time.Minute
	// layerBuildTimeout ends a shared build whose interpreter probe hangs.
	layerBuildTimeout = 5 * time.Minute
)

// Cache lets calls of Write share the work of listing and compressing the
// machine's files, which is nearly all the work for a small package. The zero
// value is ready, and it is safe for concurrent use.
type Cache struct {
	layers sync.Map // layerKey to *layer
	builds singleflight.Group
}

type layerKey struct {
	runtime, interpreter string
}

// layer is the part of a root that does not depend on the package. It is the
// first zstd frame of a bundle. A cached layer is immutable.
type layer struct {
	files tree
	// interpreterPath is as in libraryResolver.
	interpreterPath []string
	// frame is nil unless the layer is cached.
	frame []byte
}

// getLayer works on a nil Cache too. Concurrent calls for one key share one build, which
// continues if its first caller's ctx ends.
func (c *Cache) getLayer(ctx context.Context, key layerKey) (*layer, error) {
	if c == nil {
		return listLayer(ctx, key)
	}
	select {
	case result := <-c.builds.DoChan(fmt.Sprintf("%q", key), func() (any, error) { return c.loadLayer(key) }):
		return result.Val.(*layer), result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// loadLayer compresses to memory, so that no caller waits for another caller's writer.
func (c *Cache) loadLayer(key layerKey) (*layer, error) {
	if cached, isCached := c.layers.Load(key); isCached {
		return cached.(*layer), nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), layerBuildTimeout)
	defer cancel()
	base, err := listLayer(ctx, key)
	if err != nil {
		return nil, err
	}
	var frame bytes.Buffer
	if err := base.write(ctx, &frame); err != nil {
		return nil, err
	}
	base.frame = frame.Bytes()
	c.layers.Store(key, base)
	time.AfterFunc(cacheLifetime, func() { c.layers.Delete(key) })
	return base, nil
}

func listLayer(ctx context.Context, key layerKey) (*layer, error) {
	b := newRootBuilder(tree{})
	err := b.addBaseSystem()
	switch {
	case err != nil:
	case key.runtime == RuntimePython:
		err = b.addPython(ctx, key.interpreter)
	case key.runtime == RuntimeNode:
		err = b.addNode(ctx, key.interpreter)
	}
	if err == nil {
		err = b.libraries.addRuntimeLoadedLibraries()
	}
	return &layer{files: b.root, interpreterPath: b.libraries.interpreterPath}, err
}

func (l *layer) write(ctx context.Context, w io.Writer) error {
	if l.frame == nil {
		return l.files.writeFrame(ctx, w, firstFrame)
	}
	_, err := w.Write(l.frame)
	return err
}

// buildOverlay returns the entries that addEntries adds to the layer. It cannot replace any.
func (l *layer) buildOverlay(addEntries func(*rootBuilder) error) (tree, error) {
	b := newRootBuilder(maps.Clone(l.files))
	b.libraries.interpreterPath = l.interpreterPath
	err := addEntries(b)
	for name := range l.files {
		delete(b.root, name)
	}
	return b.root, err
}
