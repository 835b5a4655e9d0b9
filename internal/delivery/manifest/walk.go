package manifest

import (
	"context"
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// WalkChunks calls visit for every chunk of a version, including its manifest and working sets.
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
	hashes := slices.Concat([]chunk.Hash{hash}, root.TreeChunks, root.TableChunks, root.digestChunks, dataChunks)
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
	for _, hash := range hashes {
		visit(hash)
	}
	return nil
}
