package builder

import (
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// spool is a temporary file of chunks. It lets a build test its snapshot while it uploads, without
// reading the origin or filling the host's cache. Concurrent use is safe.
type spool struct {
	file *os.File

	mutex     sync.Mutex
	size      int64
	locations map[chunk.Hash]location
	// pending lists the chunks that copyPending has not taken yet.
	pending []chunk.Hash
}

type location struct {
	offset int64
	length int
}

func createSpool(path string) (*spool, error) {
	file, err := os.Create(path)
	return &spool{file: file, locations: map[chunk.Hash]location{}}, err
}

func (s *spool) Put(_ context.Context, hash chunk.Hash, stored []byte) error {
	s.mutex.Lock()
	offset := s.size
	s.size += int64(len(stored))
	s.mutex.Unlock()
	if _, err := s.file.WriteAt(stored, offset); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.locations[hash] = location{offset, len(stored)}
	s.pending = append(s.pending, hash)
	return nil
}

func (s *spool) Get(_ context.Context, hash chunk.Hash) ([]byte, error) {
	s.mutex.Lock()
	location, found := s.locations[hash]
	s.mutex.Unlock()
	if !found {
		return nil, chunk.ErrNotFound
	}
	stored := make([]byte, location.length)
	if _, err := s.file.ReadAt(stored, location.offset); err != nil {
		return nil, err
	}
	return stored, chunk.Verify(hash, stored)
}

// copyPending passes sink the chunks that were added since the last call.
func (s *spool) copyPending(ctx context.Context, sink chunk.Sink) error {
	s.mutex.Lock()
	hashes := s.pending
	s.pending = nil
	s.mutex.Unlock()
	for _, hash := range hashes {
		stored, err := s.Get(ctx, hash)
		if err == nil {
			err = sink.Put(ctx, hash, stored)
		}
		if err != nil {
			return fmt.Errorf("upload chunk %s: %w", hash, err)
		}
	}
	return nil
}
