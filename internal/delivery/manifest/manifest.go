// Package manifest turns a directory tree into content-addressed chunks and reads it back.
//
// A manifest is a root chunk, whose hash identifies the version, and three lists that the root names:
//
//   - the tree: names, modes, sizes, link targets and holes. With the root it is the hot part, which
//     is all that LoadRoot and LoadTree read;
//   - the chunk table: the hash of each data chunk, read one segment at a time on first use;
//   - the digests: the Merkle digest of each data chunk's pages, read only to build a working set.
//
// Files are chunked separately, so versions share the files that they have in common. A chunk of
// zeros is a hole and is not stored.
//
// A working set repacks selected pages in access order. It carries a Merkle proof of those pages
// against the manifest's page root, so it cannot change the bytes of a version.
package manifest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifestpb"
)

const (
	// PageSize is the unit in which working sets are recorded.
	PageSize = 4096

	formatVersion     = 1
	maxChunkHeight    = 4
	maxDataChunkCount = 1 << 24
	hashesPerSegment  = chunk.Size / chunk.HashSize
)

// ErrInvalid reports a manifest or working set that matches its hash but is malformed or inconsistent.
var ErrInvalid = errors.New("invalid manifest data")

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// Page identifies one page of one file.
type Page struct {
	Node  NodeID
	Index uint32
}

// Offset returns the page's byte offset in its file.
func (p Page) Offset() int64 { return int64(p.Index) * PageSize }

// Root is the first chunk of a manifest. It names the chunks that hold the rest.
type Root struct {
	Hash        chunk.Hash
	TreeChunks  []chunk.Hash
	TableChunks []chunk.Hash

	digestChunks   []chunk.Hash
	pageRoot       chunk.Hash
	chunkHeight    int
	dataChunkCount int
}

// Manifest is a loaded version. Concurrent use is safe.
type Manifest struct {
	Root
	source   chunk.Source
	nodes    []Node
	segments []tableSegment
	// prior is nil for a version without a valid one.
	prior *manifestpb.UsePrior
}

// tableSegment is one chunk of the chunk table. Its mutex lets concurrent readers share a fetch.
type tableSegment struct {
	mutex  sync.Mutex
	hashes atomic.Pointer[[]chunk.Hash]
}

// LoadRoot reads the root chunk of the manifest with the given hash.
func LoadRoot(ctx context.Context, source chunk.Source, hash chunk.Hash) (*Root, error) {
	var stored manifestpb.Root
	if err := readMessage(ctx, source, []chunk.Hash{hash}, &stored); err != nil {
		return nil, fmt.Errorf("read manifest %s: %w", hash, err)
	}
	if stored.FormatVersion != formatVersion {
		return nil, newInvalidError("manifest %s has format version %d, expected %d", hash, stored.FormatVersion, formatVersion)
	}
	root := &Root{Hash: hash, chunkHeight: int(stored.ChunkHeight), dataChunkCount: int(stored.DataChunkCount)}
	var treeErr, tableErr, digestErr, pageRootErr error
	root.TreeChunks, treeErr = chunk.SplitHashes(stored.TreeChunks)
	root.TableChunks, tableErr = chunk.SplitHashes(stored.TableChunks)
	root.digestChunks, digestErr = chunk.SplitHashes(stored.DigestChunks)
	root.pageRoot, pageRootErr = chunk.HashFromBytes(stored.PageRoot)
	if err := errors.Join(treeErr, tableErr, digestErr, pageRootErr); err != nil {
		return nil, newInvalidError("manifest %s: %v", hash, err)
	}
	if root.chunkHeight > maxChunkHeight || root.dataChunkCount > maxDataChunkCount ||
		len(root.TableChunks) != divideUp(root.dataChunkCount, hashesPerSegment) {
		return nil, newInvalidError("manifest %s has %d table chunks for %d data chunks of height %d",
			hash, len(root.TableChunks), root.dataChunkCount, root.chunkHeight)
	}
	return root, nil
}

// LoadTree reads the directory tree. The manifest reads all further chunks from source.
func (r *Root) LoadTree(ctx context.Context, source chunk.Source) (*Manifest, error) {
	var tree manifestpb.Tree
	if err := readMessage(ctx, source, r.TreeChunks, &tree); err != nil {
		return nil, fmt.Errorf("read tree of manifest %s: %w", r.Hash, err)
	}
	nodes, err := r.decodeNodes(tree.Nodes)
	if err != nil {
		return nil, fmt.Errorf("decode tree of manifest %s: %w", r.Hash, err)
	}
	segments := make([]tableSegment, len(r.TableChunks))
	return &Manifest{Root: *r, source: source, nodes: nodes, segments: segments, prior: r.validatePrior(tree.UsePrior)}, nil
}

// PagesPerChunk returns the number of pages that a data chunk covers.
func (r *Root) PagesPerChunk() int { return 1 << r.chunkHeight }

// ChunkSize returns the number of bytes that a data chunk covers.
func (r *Root) ChunkSize() int { return PageSize << r.chunkHeight }

// DataChunkCount returns the number of data chunks.
func (r *Root) DataChunkCount() int { return r.dataChunkCount }

// ReadChunk appends data chunk chunkIndex to dst, padded with zeros to ChunkSize.
func (m *Manifest) ReadChunk(ctx context.Context, dst []byte, chunkIndex int) ([]byte, error) {
	hash, err := m.GetChunkHash(ctx, chunkIndex)
	if err != nil {
		return nil, err
	}
	end := len(dst) + m.ChunkSize()
	dst, err = readChunk(ctx, m.source, dst, hash)
	if err != nil {
		return nil, err
	}
	if len(dst) > end {
		return nil, newInvalidError("data chunk %d exceeds %d bytes", chunkIndex, m.ChunkSize())
	}
	return append(dst, make([]byte, end-len(dst))...), nil
}

// GetChunkHash returns the hash of a data chunk. It fetches that segment of the chunk table if necessary.
func (m *Manifest) GetChunkHash(ctx context.Context, chunkIndex int) (chunk.Hash, error) {
	segment, err := m.getSegment(ctx, chunkIndex/hashesPerSegment)
	if err != nil {
		return chunk.Hash{}, err
	}
	return segment[chunkIndex%hashesPerSegment], nil
}

// GetTableChunk returns the segment of the chunk table that names a data chunk.
func (r *Root) GetTableChunk(chunkIndex int) chunk.Hash {
	return r.TableChunks[chunkIndex/hashesPerSegment]
}

// PeekChunkHash is GetChunkHash without a fetch or a wait.
func (m *Manifest) PeekChunkHash(chunkIndex int) (hash chunk.Hash, isKnown bool) {
	if hashes := m.segments[chunkIndex/hashesPerSegment].hashes.Load(); hashes != nil {
		return (*hashes)[chunkIndex%hashesPerSegment], true
	}
	return hash, false
}

// LoadTable reads the whole chunk table, so that ReadChunk needs only one fetch from then on.
func (m *Manifest) LoadTable(ctx context.Context) error {
	return forEachParallel(ctx, len(m.segments), fetchConcurrency, func(ctx context.Context, index int) error {
		_, err := m.getSegment(ctx, index)
		return err
	})
}

// ListDataChunks reads the chunk table and returns the hash of every data chunk.
func (r *Root) ListDataChunks(ctx context.Context, source chunk.Source) ([]chunk.Hash, error) {
	return readHashes(ctx, source, r.TableChunks, r.dataChunkCount)
}

func (m *Manifest) getSegment(ctx context.Context, index int) ([]chunk.Hash, error) {
	segment := &m.segments[index]
	segment.mutex.Lock()
	defer segment.mutex.Unlock()
	if hashes := segment.hashes.Load(); hashes != nil {
		return *hashes, nil
	}
	expectedCount := min(hashesPerSegment, m.dataChunkCount-index*hashesPerSegment)
	hashes, err := readHashes(ctx, m.source, m.TableChunks[index:index+1], expectedCount)
	if err != nil {
		return nil, fmt.Errorf("read chunk table segment %d: %w", index, err)
	}
	segment.hashes.Store(&hashes)
	return hashes, nil
}

func divideUp[T int | int64](dividend, divisor T) T {
	return (dividend + divisor - 1) / divisor
}
