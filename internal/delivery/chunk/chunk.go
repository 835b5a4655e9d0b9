// Package chunk defines the unit of snapshot storage and delivery.
//
// A stored chunk is one zstd frame. Its hash is the SHA-256 of that frame, so a node verifies and
// forwards a chunk without decompressing it.
package chunk

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
)

const (
	// Size is the number of raw bytes in a full pack or manifest chunk. A builder may use less for data chunks.
	Size = 64 << 10
	// MaxSize is the largest number of raw bytes in a chunk.
	MaxSize = 1 << 20
	// MaxStoredSize bounds the stored form of MaxSize incompressible bytes.
	MaxStoredSize = MaxSize + 1024
	// HashSize is the length of a Hash in bytes.
	HashSize = sha256.Size
)

var (
	// ErrCorrupt reports stored bytes that do not match their hash.
	ErrCorrupt = errors.New("chunk does not match its hash")
	// ErrNotFound reports a chunk that a source does not have.
	ErrNotFound = errors.New("chunk not found")
	// ErrSourceClosed reports a source that will deliver no further chunk, so a retry is useless.
	ErrSourceClosed = errors.New("chunk delivery has stopped")
)

// Hash is the SHA-256 of a chunk's stored bytes.
type Hash [HashSize]byte

// Sink accepts chunks. Concurrent use is safe. The caller must not modify stored after Put.
type Sink interface {
	Put(ctx context.Context, hash Hash, stored []byte) error
}

// Source returns verified stored bytes, which the caller must not modify. Concurrent use is safe.
type Source interface {
	Get(ctx context.Context, hash Hash) (stored []byte, err error)
}

// Access says why a list of chunks is read, which selects its priority and its routes.
type Access int

const (
	// AccessPrivate is for a list of this host's own, such as readahead. It goes after faults on each link.
	AccessPrivate Access = iota
	// AccessShared is AccessPrivate for a list that many hosts may read at once.
	AccessShared
	// AccessBlocking is for a short list that a start waits for. It has the priority of faults, and no flow control.
	AccessBlocking
)

// String returns the hash in hexadecimal.
func (h Hash) String() string {
	return hex.EncodeToString(h[:])
}

// ParseHash parses the hexadecimal form of a hash.
func ParseHash(text string) (Hash, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil {
		return Hash{}, fmt.Errorf("parse hash %q: %w", text, err)
	}
	return HashFromBytes(decoded)
}

// HashFromBytes converts the binary form of a hash.
func HashFromBytes(encoded []byte) (Hash, error) {
	if len(encoded) != HashSize {
		return Hash{}, fmt.Errorf("hash has %d bytes, expected %d", len(encoded), HashSize)
	}
	return Hash(encoded), nil
}

// JoinHashes returns the concatenated binary forms of hashes.
func JoinHashes(hashes []Hash) []byte {
	joined := make([]byte, 0, len(hashes)*HashSize)
	for index := range hashes {
		joined = append(joined, hashes[index][:]...)
	}
	return joined
}

// SplitHashes is the inverse of JoinHashes.
func SplitHashes(joined []byte) ([]Hash, error) {
	if len(joined)%HashSize != 0 {
		return nil, fmt.Errorf("hash list has %d bytes, expected a multiple of %d", len(joined), HashSize)
	}
	hashes := make([]Hash, len(joined)/HashSize)
	for index := range hashes {
		hashes[index] = Hash(joined[index*HashSize:])
	}
	return hashes, nil
}

// Verify returns an error that wraps ErrCorrupt unless stored matches hash.
func Verify(hash Hash, stored []byte) error {
	if sha256.Sum256(stored) != hash {
		return fmt.Errorf("verify %d bytes of chunk %s: %w", len(stored), hash, ErrCorrupt)
	}
	return nil
}
