package manifest

import (
	"context"
	"fmt"
	"math/bits"
	"os"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifestpb"
)

// bytesPerTask sets the granularity of parallel work within one file.
const bytesPerTask = 2 << 20

// Summary describes a manifest that Build wrote.
type Summary struct {
	Hash chunk.Hash
	// SnapshotBytes counts file contents without all-zero pages.
	SnapshotBytes int64
	// StoredBytes counts each distinct chunk once, in stored form.
	StoredBytes int64
}

// encodeTask is a batch of chunk-sized ranges of one file.
type encodeTask struct {
	path   string
	node   *manifestpb.Node
	ranges []uint32
	// chunks is the output. It omits the ranges that hold only zeros.
	chunks []dataChunk
}

type dataChunk struct {
	rangeIndex        uint32
	hash, digest      chunk.Hash
	weight, storedKiB uint8
}

// Builder turns directory trees into manifests. Concurrent use is safe.
type Builder struct {
	chunkSize, chunkHeight int
	encodings              *encodingCache
}

// build is the state of one Build call.
type build struct {
	*Builder
	chunkWriter
	estimate      EstimateFunc
	snapshotBytes atomic.Int64
}

// NewBuilder returns a builder whose data chunks each cover chunkSize bytes.
func NewBuilder(chunkSize int) (*Builder, error) {
	if chunkSize < PageSize || chunkSize > PageSize<<maxChunkHeight || bits.OnesCount(uint(chunkSize)) != 1 {
		return nil, fmt.Errorf("chunk size is %d bytes, expected a power of two from %d to %d", chunkSize, PageSize, PageSize<<maxChunkHeight)
	}
	return &Builder{chunkSize: chunkSize, chunkHeight: getTreeHeight(chunkSize / PageSize), encodings: newEncodingCache(chunkSize)}, nil
}

// Build writes the tree at directory to sink, using all cores. The tree must not change meanwhile.
// Hard links become separate files.
func (b *Builder) Build(ctx context.Context, directory string, sink chunk.Sink) (Summary, error) {
	return b.BuildWithPrior(ctx, directory, sink, func(string, []byte) uint8 { return defaultWeight })
}

// BuildWithPrior is Build, and records the weight that estimate gives each data chunk.
func (b *Builder) BuildWithPrior(ctx context.Context, directory string, sink chunk.Sink, estimate EstimateFunc) (Summary, error) {
	defer b.encodings.restartExpiry()
	tree, err := scanTree(directory)
	if err != nil {
		return Summary{}, fmt.Errorf("scan snapshot: %w", err)
	}
	tasks, err := planTasks(tree, b.chunkSize)
	if err != nil {
		return Summary{}, fmt.Errorf("find holes: %w", err)
	}
	current := &build{Builder: b, chunkWriter: chunkWriter{sink: sink}, estimate: estimate}
	err = forEachParallel(ctx, len(tasks), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		return current.encodeRanges(ctx, &tasks[index])
	})
	if err != nil {
		return Summary{}, fmt.Errorf("encode snapshot: %w", err)
	}
	hash, err := current.writeManifest(ctx, tree, tasks)
	if err != nil {
		return Summary{}, fmt.Errorf("write manifest: %w", err)
	}
	return Summary{Hash: hash, SnapshotBytes: current.snapshotBytes.Load(), StoredBytes: current.storedBytes.Load()}, nil
}

func planTasks(tree *scannedTree, chunkSize int) ([]encodeTask, error) {
	var tasks []encodeTask
	for index, node := range tree.nodes {
		if node.LinkTarget != nil {
			continue
		}
		ranges, err := findDataRanges(tree.paths[index], int64(node.Size), int64(chunkSize))
		if err != nil {
			return nil, err
		}
		for batch := range slices.Chunk(ranges, bytesPerTask/chunkSize) {
			tasks = append(tasks, encodeTask{path: tree.paths[index], node: node, ranges: batch})
		}
	}
	return tasks, nil
}

func (b *build) encodeRanges(ctx context.Context, task *encodeTask) error {
	file, err := os.Open(task.path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, b.chunkSize)
	for _, rangeIndex := range task.ranges {
		offset := int64(rangeIndex) * int64(b.chunkSize)
		length := min(b.chunkSize, int(int64(task.node.Size)-offset))
		if _, err := file.ReadAt(buffer[:length], offset); err != nil {
			return fmt.Errorf("read %s at offset %d: %w", task.path, offset, err)
		}
		clear(buffer[length:])
		leaves := hashPages(buffer)
		nonzeroBytes := 0
		for index, leaf := range leaves {
			if leaf != zeroPageHash {
				nonzeroBytes += min(PageSize, length-index*PageSize)
			}
		}
		if nonzeroBytes == 0 {
			continue
		}
		digest := hashSubtree(leaves, b.chunkHeight, 0)
		hash, stored := b.encodings.encodeChunk(digest, buffer[:length])
		if err := b.writeStored(ctx, hash, stored); err != nil {
			return err
		}
		b.snapshotBytes.Add(int64(nonzeroBytes))
		task.chunks = append(task.chunks, dataChunk{rangeIndex, hash, digest, b.estimate(task.path, buffer[:length]), uint8(len(stored) >> 10)})
	}
	return nil
}

// numberChunks records each file's extents and returns the hashes, digests and prior of all data chunks.
func numberChunks(tasks []encodeTask) (hashes, digests []chunk.Hash, prior *manifestpb.UsePrior) {
	prior = &manifestpb.UsePrior{FormatVersion: priorFormatVersion}
	var endRange uint32
	for _, task := range tasks {
		node := task.node
		for _, encoded := range task.chunks {
			if len(node.Extents) == 0 {
				node.Extents = []uint32{encoded.rangeIndex, 0}
			} else if encoded.rangeIndex != endRange {
				node.Extents = append(node.Extents, encoded.rangeIndex-endRange, 0)
			}
			node.Extents[len(node.Extents)-1]++
			endRange = encoded.rangeIndex + 1
			hashes, digests = append(hashes, encoded.hash), append(digests, encoded.digest)
			prior.Weights, prior.StoredSizes = append(prior.Weights, encoded.weight), append(prior.StoredSizes, encoded.storedKiB)
		}
	}
	return hashes, digests, prior
}

func (b *build) writeManifest(ctx context.Context, tree *scannedTree, tasks []encodeTask) (hash chunk.Hash, err error) {
	hashes, digests, prior := numberChunks(tasks)
	if len(hashes) > maxDataChunkCount {
		return hash, fmt.Errorf("snapshot has %d data chunks, limit is %d", len(hashes), maxDataChunkCount)
	}
	pageRoot := hashSubtree(digests, getTreeHeight(len(digests)), 0)
	root := &manifestpb.Root{
		FormatVersion: formatVersion, ChunkHeight: uint32(b.chunkHeight),
		DataChunkCount: uint32(len(hashes)), PageRoot: pageRoot[:],
	}
	if root.TreeChunks, err = b.writeMessageBlob(ctx, &manifestpb.Tree{Nodes: tree.nodes, UsePrior: prior}); err != nil {
		return hash, err
	}
	if root.TableChunks, err = b.writeBlob(ctx, chunk.JoinHashes(hashes)); err != nil {
		return hash, err
	}
	if root.DigestChunks, err = b.writeBlob(ctx, chunk.JoinHashes(digests)); err != nil {
		return hash, err
	}
	return b.writeMessageChunk(ctx, root)
}
