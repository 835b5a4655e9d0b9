package manifest

import (
	"context"
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// WalkChunks calls visit for every chunk of a version, first those of its manifest and working sets.
// It may visit a chunk more than once. It reads the roots and the chunk table, but no data chunk.
func WalkChunks(ctx context.Context, source chunk.Source, version *wire.Version, visit func(chunk.Hash)) error {
	hash, err := chunk.HashFromBytes(version.GetManifest())
	if err != nil {
		return err
	}
	root, err := LoadRoot(ctx, source, hash)
	if err != nil {
		return err
	}
	dataChunks, err := root.ListDataChunks(ctx, source)
	if err != nil {
		return err
	}
	hashes := slices.Concat([]chunk.Hash{hash}, root.TreeChunks, root.TableChunks, root.digestChunks)
	for _, encoded := range version.GetWorkingSets() {
		setHash, err := chunk.HashFromBytes(encoded)
		if err != nil {
			return err
		}
		set, err := LoadWorkingSetRoot(ctx, source, setHash)
		if err != nil {
			return err
		}
		hashes = slices.Concat(hashes, []chunk.Hash{setHash}, set.IndexChunks, set.PackChunks)
	}
	for _, hash := range append(hashes, dataChunks...) {
		visit(hash)
	}
	return nil
}

// ChunkSet holds the chunks of some versions. The zero value is empty. It is not safe for concurrent use.
type ChunkSet struct {
	hashes map[chunk.Hash]struct{}
	// versions holds the manifest and working sets of each version that has been added.
	versions map[string]struct{}
}

// Has reports whether any added version has a chunk.
func (s *ChunkSet) Has(hash chunk.Hash) bool {
	_, found := s.hashes[hash]
	return found
}

// AddVersion adds a version's chunks and returns the new ones. It reads nothing for a version that it has.
func (s *ChunkSet) AddVersion(ctx context.Context, source chunk.Source, version *wire.Version) (added []chunk.Hash, err error) {
	if s.hashes == nil {
		s.hashes, s.versions = map[chunk.Hash]struct{}{}, map[string]struct{}{}
	}
	key := string(version.Manifest) + string(slices.Concat(version.WorkingSets...))
	if _, found := s.versions[key]; found {
		return nil, nil
	}
	err = WalkChunks(ctx, source, version, func(hash chunk.Hash) {
		if !s.Has(hash) {
			s.hashes[hash] = struct{}{}
			added = append(added, hash)
		}
	})
	if err == nil {
		s.versions[key] = struct{}{}
	}
	return added, err
}
