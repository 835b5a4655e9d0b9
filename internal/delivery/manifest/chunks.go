package manifest

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// ListChunks returns every chunk of a version, first those of its manifest and working sets. It may list a chunk
// more than once. It reads the roots and the chunk table, but no data chunk.
func ListChunks(ctx context.Context, source chunk.Source, version *wire.Version) ([]chunk.Hash, error) {
	hash, err := chunk.HashFromBytes(version.GetManifest())
	if err != nil {
		return nil, err
	}
	root, err := LoadRoot(ctx, source, hash)
	if err != nil {
		return nil, err
	}
	dataChunks, err := root.ListDataChunks(ctx, source)
	if err != nil {
		return nil, err
	}
	hashes := slices.Concat([]chunk.Hash{hash}, root.TreeChunks, root.TableChunks, root.digestChunks)
	for _, encoded := range version.GetWorkingSets() {
		setHash, err := chunk.HashFromBytes(encoded)
		if err != nil {
			return nil, err
		}
		set, err := LoadWorkingSetRoot(ctx, source, setHash)
		if err != nil {
			return nil, err
		}
		hashes = slices.Concat(hashes, []chunk.Hash{setHash}, set.IndexChunks, set.PackChunks)
	}
	return append(hashes, dataChunks...), nil
}

// FormatVersionKey returns a map key that is equal for versions with the same chunks.
func FormatVersionKey(version *wire.Version) string {
	return string(version.Manifest) + string(slices.Concat(version.WorkingSets...))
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

// All yields the chunks in no particular order.
func (s *ChunkSet) All() iter.Seq[chunk.Hash] { return maps.Keys(s.hashes) }

// Len returns the number of distinct chunks.
func (s *ChunkSet) Len() int { return len(s.hashes) }

// AddVersion adds a version's chunks and returns the new ones. It reads nothing for a version that it has.
func (s *ChunkSet) AddVersion(ctx context.Context, source chunk.Source, version *wire.Version) (added []chunk.Hash, err error) {
	if s.hashes == nil {
		s.hashes, s.versions = map[chunk.Hash]struct{}{}, map[string]struct{}{}
	}
	key := FormatVersionKey(version)
	if _, found := s.versions[key]; found {
		return nil, nil
	}
	hashes, err := ListChunks(ctx, source, version)
	for _, hash := range hashes {
		if !s.Has(hash) {
			s.hashes[hash] = struct{}{}
			added = append(added, hash)
		}
	}
	if err == nil {
		s.versions[key] = struct{}{}
	}
	return added, err
}
