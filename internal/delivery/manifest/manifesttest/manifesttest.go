// Package manifesttest builds small snapshots for tests.
package manifesttest

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// Snapshot is a manifest and the store that holds its chunks.
type Snapshot struct {
	*manifest.Manifest
	Summary manifest.Summary
	Store   *chunktest.Store
}

// GenerateBytes returns incompressible bytes that depend only on seed.
func GenerateBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// WriteFiles returns a new directory with the given files, which are keyed by relative path.
func WriteFiles(t testing.TB, files map[string][]byte) string {
	directory := t.TempDir()
	for name, data := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, data, 0o644))
	}
	return directory
}

// NewBuilder is manifest.NewBuilder for a valid chunkSize.
func NewBuilder(t require.TestingT, chunkSize int) *manifest.Builder {
	builder, err := manifest.NewBuilder(chunkSize)
	require.NoError(t, err)
	return builder
}

// Build chunks directory into a new store and loads the result.
func Build(t require.TestingT, directory string) *Snapshot {
	return BuildWithChunkSize(t, directory, chunk.Size)
}

// BuildWithChunkSize is Build with data chunks of chunkSize bytes.
func BuildWithChunkSize(t require.TestingT, directory string, chunkSize int) *Snapshot {
	snapshot := &Snapshot{Store: &chunktest.Store{}}
	var err error
	snapshot.Summary, err = NewBuilder(t, chunkSize).Build(context.Background(), directory, snapshot.Store)
	require.NoError(t, err)
	snapshot.Manifest, err = Load(context.Background(), snapshot.Store, snapshot.Summary.Hash)
	require.NoError(t, err)
	return snapshot
}

// Load reads the hot part of the manifest with the given hash.
func Load(ctx context.Context, source chunk.Source, hash chunk.Hash) (*manifest.Manifest, error) {
	root, err := manifest.LoadRoot(ctx, source, hash)
	if err != nil {
		return nil, err
	}
	return root.LoadTree(ctx, source)
}

// ListPages returns the pages of the file at path with the given indexes, or all its pages.
func (s *Snapshot) ListPages(t require.TestingT, path string, indexes ...uint32) (pages []manifest.Page) {
	id, found := s.FindPath(path)
	require.True(t, found, "no file %q", path)
	for _, index := range indexes {
		pages = append(pages, manifest.Page{Node: id, Index: index})
	}
	for page := (manifest.Page{Node: id}); indexes == nil && s.HasPage(page); page.Index++ {
		pages = append(pages, page)
	}
	return pages
}
