package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/wire"
)

// ListStoredVersions includes the retired versions, whose chunks are collected only after ListRoots has forgotten them.
func (s server) ListStoredVersions(ctx context.Context, known *wire.StoredVersions) (*wire.StoredVersions, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	if err := l.waitForCheckedDeploys(ctx); err != nil {
		return nil, err
	}
	var functions map[string]*wire.CatalogFunction
	stored := &wire.StoredVersions{}
	if err := l.group.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	if err := l.readState(func(state *state) error {
		functions, stored.Versions = maps.Clone(state.functions.rows), state.listRuntimesLocked()
		return nil
	}); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		for _, version := range slices.Concat(functions[name].Versions, functions[name].RetiredVersions) {
			stored.Versions = append(stored.Versions, &wire.Version{Function: name, Manifest: version.Manifest, WorkingSets: version.WorkingSets, StoredBytes: version.StoredBytes})
		}
	}
	encoded, err := proto.Marshal(stored)
	digest := sha256.Sum256(encoded)
	if stored.Digest = digest[:]; bytes.Equal(stored.Digest, known.Digest) {
		stored.Versions = nil
	}
	return stored, err
}
