// Package payload stores the large events and results of one replica, each in a file that never changes.
//
// A file holds the payload's bytes, followed by a 64-bit checksum for each part of PartBytes. The checksum is seeded with the
// payload's ID and the part's index, so a part that belongs elsewhere fails too. Every read verifies what it returns.
package payload

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/burst-runtime/burst/internal/kv"
)

const (
	// PartBytes belongs to the stored format.
	PartBytes     = 64 << 10
	checksumBytes = 8
)

var errChecksum = errors.New("checksum mismatch")

// IsLost reports whether a read has found the file missing, truncated or damaged, which no later read can change.
func IsLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, errChecksum)
}

// WriteCounts counts the writes of files, in one or more Stores.
type WriteCounts struct{ Pending, Succeeded, Failed atomic.Int64 }

// Store is the directory of one replica's payloads. It is safe for concurrent use.
type Store struct {
	fileSystem vfs.FS
	// path is created, with its parent, by the first write.
	path         string
	hasDirectory atomic.Bool
	writes       *WriteCounts

	mutex sync.Mutex
	uses
}

// NewStore does no I/O. The grandparent of path must exist and be durable.
func NewStore(fileSystem vfs.FS, path string) *Store {
	return NewCountingStore(fileSystem, path, &WriteCounts{})
}

// NewCountingStore is NewStore for a Store that adds its writes to writes.
func NewCountingStore(fileSystem vfs.FS, path string, writes *WriteCounts) *Store {
	return &Store{fileSystem: fileSystem, path: path, writes: writes, uses: newUses()}
}

func (s *Store) getPath(payload kv.Payload) string {
	return s.fileSystem.PathJoin(s.path, payload.String())
}

// CountParts returns the number of parts of payload.
func CountParts(payload kv.Payload) int { return (int(payload.ByteCount) + PartBytes - 1) / PartBytes }

// SplitParts returns the parts of data, which they alias.
func SplitParts(data []byte) [][]byte { return slices.Collect(slices.Chunk(data, PartBytes)) }

func countPartBytes(payload kv.Payload, partIndex int) int {
	return min(PartBytes, int(payload.ByteCount)-partIndex*PartBytes)
}

func hashPart(payload kv.Payload, partIndex int, part []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(payload.ID[0] + uint64(partIndex))
	_, _ = digest.Write(part) // never fails
	return digest.Sum64()
}

// writeFile makes the parts durable. The caller holds the payload's lock.
func (s *Store) writeFile(payload kv.Payload, parts [][]byte) error {
	if len(parts) != CountParts(payload) {
		return fmt.Errorf("payload %v has %d parts, expected %d", payload, len(parts), CountParts(payload))
	}
	checksums := make([]byte, 0, len(parts)*checksumBytes)
	for index, part := range parts {
		if len(part) != countPartBytes(payload, index) {
			return fmt.Errorf("part %d of payload %v has %d bytes, expected %d", index, payload, len(part), countPartBytes(payload, index))
		}
		checksums = binary.BigEndian.AppendUint64(checksums, hashPart(payload, index, part))
	}
	s.writes.Pending.Add(1)
	defer s.writes.Pending.Add(-1)
	if err := s.createFile(payload, append(slices.Clip(parts), checksums)); err != nil {
		s.writes.Failed.Add(1)
		return err
	}
	s.writes.Succeeded.Add(1)
	return nil
}

func (s *Store) createFile(payload kv.Payload, parts [][]byte) error {
	if err := s.createDirectory(); err != nil {
		return err
	}
	file, err := s.fileSystem.Create(s.getPath(payload), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	offset := 0
	for _, part := range parts {
		// Unlike Write, WriteAt may not modify its argument.
		if _, err := file.WriteAt(part, int64(offset)); err != nil {
			return errors.Join(err, file.Close(), s.fileSystem.Remove(s.getPath(payload)))
		}
		offset += len(part)
	}
	return s.syncAndClose(file)
}

func (s *Store) createDirectory() error {
	if s.hasDirectory.Load() {
		return nil
	}
	parent := s.fileSystem.PathDir(s.path)
	if err := s.fileSystem.MkdirAll(s.path, 0o700); err != nil {
		return err
	}
	err := errors.Join(s.syncDirectory(parent), s.syncDirectory(s.fileSystem.PathDir(parent)))
	s.hasDirectory.Store(err == nil)
	return err
}

func (s *Store) syncDirectory(path string) error {
	directory, err := s.fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (s *Store) syncAndClose(file vfs.File) error {
	if err := errors.Join(file.SyncData(), file.Close()); err != nil {
		return err
	}
	return s.syncDirectory(s.path)
}

// syncIfIntact makes a file durable that an earlier process may have written without a sync.
func (s *Store) syncIfIntact(payload kv.Payload) error {
	if err := s.Verify(payload); err != nil {
		return err
	}
	if err := s.createDirectory(); err != nil {
		return err
	}
	file, err := s.fileSystem.OpenReadWrite(s.getPath(payload), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return s.syncAndClose(file)
}

// ReadParts passes the parts from firstIndex up to but excluding endIndex to visit, which must not keep or modify them.
// It returns the first error of visit.
func (s *Store) ReadParts(payload kv.Payload, firstIndex, endIndex int, visit func(part []byte) error) error {
	if firstIndex >= endIndex || endIndex > CountParts(payload) {
		return fmt.Errorf("payload %v has no parts from %d to %d", payload, firstIndex, endIndex)
	}
	if parts := s.getPinnedParts(payload); parts != nil {
		for _, part := range parts[firstIndex:endIndex] {
			if err := visit(part); err != nil {
				return err
			}
		}
		return nil
	}
	return s.readFile(payload, firstIndex, endIndex, visit)
}

var partPool = sync.Pool{New: func() any { return new([PartBytes]byte) }}

func (s *Store) readFile(payload kv.Payload, firstIndex, endIndex int, visit func(part []byte) error) error {
	file, err := s.fileSystem.Open(s.getPath(payload))
	if err != nil {
		return err
	}
	defer file.Close()
	checksums, buffer := make([]byte, (endIndex-firstIndex)*checksumBytes), partPool.Get().(*[PartBytes]byte)
	defer partPool.Put(buffer)
	if _, err := file.ReadAt(checksums, int64(payload.ByteCount)+int64(firstIndex*checksumBytes)); err != nil {
		return fmt.Errorf("read the checksums of %s: %w", s.getPath(payload), err)
	}
	for index := firstIndex; index < endIndex; index, checksums = index+1, checksums[checksumBytes:] {
		part := buffer[:countPartBytes(payload, index)]
		if _, err := file.ReadAt(part, int64(index*PartBytes)); err != nil {
			return fmt.Errorf("read part %d of %s: %w", index, s.getPath(payload), err)
		}
		if actual, expected := hashPart(payload, index, part), binary.BigEndian.Uint64(checksums); actual != expected {
			return fmt.Errorf("%w: part %d of %s has %016x, expected %016x", errChecksum, index, s.getPath(payload), actual, expected)
		}
		if err := visit(part); err != nil {
			return err
		}
	}
	return nil
}

// Verify reads the whole file.
func (s *Store) Verify(payload kv.Payload) error {
	return s.readFile(payload, 0, CountParts(payload), func([]byte) error { return nil })
}

// HasFile reports whether the payload has a file of its full size, which may be damaged.
func (s *Store) HasFile(payload kv.Payload) bool {
	info, err := s.fileSystem.Stat(s.getPath(payload))
	return err == nil && info.Size() >= int64(payload.ByteCount)
}

// List returns the payloads that have a file, which may be incomplete.
func (s *Store) List() (payloads []kv.Payload, _ error) {
	names, err := s.fileSystem.List(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		s.hasDirectory.Store(false)
		return nil, nil
	}
	for _, name := range names {
		if encoded, err := hex.DecodeString(name); err == nil && len(encoded) == kv.EncodedPayloadBytes {
			payloads = append(payloads, kv.DecodePayload(encoded))
		}
	}
	return payloads, err
}
