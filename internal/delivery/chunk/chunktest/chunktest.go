// Package chunktest provides chunks and an in-memory chunk store for tests.
package chunktest

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// Store is an in-memory chunk.Sink and chunk.Source. The zero value is empty and ready for use.
type Store struct {
	chunks sync.Map
}

// Put implements chunk.Sink.
func (s *Store) Put(_ context.Context, hash chunk.Hash, stored []byte) error {
	s.chunks.Store(hash, stored)
	return nil
}

// Get implements chunk.Source.
func (s *Store) Get(_ context.Context, hash chunk.Hash) ([]byte, error) {
	stored, found := s.chunks.Load(hash)
	if !found {
		return nil, fmt.Errorf("get chunk %s: %w", hash, chunk.ErrNotFound)
	}
	return stored.([]byte), nil
}

// Set is a list of chunks.
type Set struct {
	Hashes      []chunk.Hash
	Stored      [][]byte
	StoredBytes int64
}

// GenerateSet returns count distinct chunks of rawSize incompressible bytes, determined by seed.
func GenerateSet(seed uint64, count, rawSize int) Set {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	random := rand.NewChaCha8(key)
	var set Set
	raw := make([]byte, rawSize)
	for range count {
		_, _ = random.Read(raw) // ChaCha8.Read never fails.
		hash, stored := chunk.Encode(raw)
		set.Hashes = append(set.Hashes, hash)
		set.Stored = append(set.Stored, stored)
		set.StoredBytes += int64(len(stored))
	}
	return set
}
