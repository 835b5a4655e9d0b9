package bundle

import (
	"bytes"
	"cmp"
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
	// buildMu makes concurrent calls wait for one build.
	buildMu sync.Mutex
}

type layerKey struct {
	runtime, interpreter string
}

// layer is the part of a root that does not depend on the package. It is the
// first zstd frame of a bundle. It is immutable.
type layer struct {
	files tree
	// interpreterPath is as in libraryResolver.
	interpreterPath []string
	versionedName   string
	// frame is in memory, so that no caller waits for another caller's writer.
	frame []byte
}

func (c *Cache) getLayer(ctx context.Context, key layerKey) (*layer, error) {
	c.buildMu.Lock()
	defer c.buildMu.Unlock()
	if cached, isCached := c.layers.Load(key); isCached {
		return cached.(*layer), nil
	}
	base, err := buildLayer(ctx, key)
	if err == nil {
		c.layers.Store(key, base)
		time.AfterFunc(cacheLifetime, func() { c.layers.Delete(key) })
	}
	return base, err
}

func buildLayer(ctx context.Context, key layerKey) (*layer, error) {
	b := newRootBuilder(tree{})
	err := b.addBaseSystem()
	switch {
	case err != nil:
	case key.runtime == RuntimeProvided && key.interpreter != "":
		err = newInvalidError("--interpreter has no effect with runtime %s, unless %s is a script for python3 or node; use --runtime java, or put the program in the package", RuntimeProvided, bootstrapName)
	case key.runtime == RuntimeJava:
		err = b.addJava(ctx, key.interpreter)
	case key.runtime == RuntimePython:
		err = b.addPython(ctx, key.interpreter)
	case key.runtime == RuntimeNode:
		err = b.addNode(ctx, key.interpreter)
	}
	if err := cmp.Or(err, b.libraries.addNeeds(&program{needed: runtimeLoadedLibraries, searchPath: b.libraries.interpreterPath})); err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	err = frame{isFirst: true, entries: b.root.listSorted}.write(ctx, &compressed)
	return &layer{files: b.root, versionedName: b.versionedName, interpreterPath: b.libraries.interpreterPath, frame: compressed.Bytes()}, err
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

// writeWith writes a bundle of the layer and a result of buildOverlay.
func (l *layer) writeWith(ctx context.Context, w io.Writer, overlay tree) error {
	if _, err := w.Write(l.frame); err != nil {
		return err
	}
	return frame{isLast: true, entries: overlay.listSorted}.write(ctx, w)
}
