package manifest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifestpb"
)

const (
	// MaxWorkingSetPages bounds one working set at 512 MiB of pages.
	MaxWorkingSetPages = 1 << 17
	// sortWindowPages is the granularity of access order. Within a window, pages are in file order,
	// so that neighbours are installed with one system call.
	sortWindowPages = 256
	// firstWindowPages all arrive before a process starts, so their order is free. File order makes the
	// interpreter's packs the same in every version.
	firstWindowPages = 896
)

// ComparePages orders pages by file, then by offset.
func ComparePages(a, b Page) int {
	return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Index, b.Index))
}

// BuildWorkingSet packs distinct pages, given in access order, into sink. It keeps the first
// MaxWorkingSetPages, and returns the working set's hash and stored size.
func (m *Manifest) BuildWorkingSet(ctx context.Context, pages []Page, sink chunk.Sink) (hash chunk.Hash, storedBytes int64, err error) {
	pages = slices.Clone(pages[:min(len(pages), MaxWorkingSetPages)])
	if err := m.validatePages(pages); err != nil {
		return hash, 0, err
	}
	firstWindow := pages[:min(len(pages), firstWindowPages)]
	slices.SortFunc(firstWindow, ComparePages)
	for window := range slices.Chunk(pages[len(firstWindow):], sortWindowPages) {
		slices.SortFunc(window, ComparePages)
	}
	data, chunkLeaves, err := m.gatherPages(ctx, pages)
	if err != nil {
		return hash, 0, fmt.Errorf("read working set pages: %w", err)
	}
	index, err := m.buildIndex(ctx, pages, chunkLeaves)
	if err != nil {
		return hash, 0, fmt.Errorf("prove working set: %w", err)
	}
	writer := &chunkWriter{sink: sink}
	if hash, err = m.writeWorkingSet(ctx, writer, index, data, findPackBounds(pages)); err != nil {
		return hash, 0, fmt.Errorf("write working set: %w", err)
	}
	return hash, writer.storedBytes.Load(), nil
}

// gatherPages returns the contents of pages, and all leaves of each data chunk that holds one.
func (m *Manifest) gatherPages(ctx context.Context, pages []Page) ([]byte, map[int][]chunk.Hash, error) {
	positionsByChunk := map[int][]int{}
	chunkLeaves := map[int][]chunk.Hash{}
	for position, page := range pages {
		if chunkIndex, found := m.FindChunk(page); found {
			positionsByChunk[chunkIndex] = append(positionsByChunk[chunkIndex], position)
			chunkLeaves[chunkIndex] = make([]chunk.Hash, m.PagesPerChunk())
		}
	}
	chunkIndexes := slices.Sorted(maps.Keys(positionsByChunk))
	data := make([]byte, len(pages)*PageSize)
	err := forEachParallel(ctx, len(chunkIndexes), fetchConcurrency, func(ctx context.Context, index int) error {
		chunkIndex := chunkIndexes[index]
		raw, err := m.ReadChunk(ctx, nil, chunkIndex)
		if err != nil {
			return err
		}
		copy(chunkLeaves[chunkIndex], hashPages(raw))
		for _, position := range positionsByChunk[chunkIndex] {
			copy(data[position*PageSize:][:PageSize], raw[pages[position].Offset()%int64(m.ChunkSize()):])
		}
		return nil
	})
	return data, chunkLeaves, err
}

func (m *Manifest) buildIndex(ctx context.Context, pages []Page, chunkLeaves map[int][]chunk.Hash) (*manifestpb.WorkingSetIndex, error) {
	digests, err := readHashes(ctx, m.source, m.digestChunks, m.dataChunkCount)
	if err != nil {
		return nil, err
	}
	getNode := func(height, index int) chunk.Hash {
		if height >= m.chunkHeight {
			return hashSubtree(digests, height-m.chunkHeight, index)
		}
		nodesPerChunk := m.PagesPerChunk() >> height
		return hashSubtree(chunkLeaves[index/nodesPerChunk], height, index%nodesPerChunk)
	}
	index := &manifestpb.WorkingSetIndex{}
	var leaves []merkleNode
	for _, page := range pages {
		index.Nodes, index.PageIndexes = append(index.Nodes, uint32(page.Node)), append(index.PageIndexes, page.Index)
		if leaf, found := m.findLeaf(page); found {
			hash := getNode(0, leaf)
			index.PageHashes = append(index.PageHashes, hash[:]...)
			leaves = append(leaves, merkleNode{leaf, hash})
		}
	}
	actual := m.foldLeaves(leaves, func(height, nodeIndex int) chunk.Hash {
		hash := getNode(height, nodeIndex)
		index.ProofHashes = append(index.ProofHashes, hash[:]...)
		return hash
	})
	if actual != m.pageRoot {
		return nil, newInvalidError("data chunks give page root %s, expected %s", actual, m.pageRoot)
	}
	return index, nil
}

func (m *Manifest) writeWorkingSet(ctx context.Context, writer *chunkWriter, index *manifestpb.WorkingSetIndex, data []byte, packBounds []int) (chunk.Hash, error) {
	packHashes := make([]chunk.Hash, len(packBounds)-1)
	err := forEachParallel(ctx, len(packHashes), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) (err error) {
		packHashes[index], err = writer.writeChunk(ctx, data[packBounds[index]*PageSize:packBounds[index+1]*PageSize])
		return err
	})
	if err != nil {
		return chunk.Hash{}, err
	}
	indexChunks, err := writer.writeMessageBlob(ctx, index)
	if err != nil {
		return chunk.Hash{}, err
	}
	return writer.writeMessageChunk(ctx, &manifestpb.WorkingSetRoot{
		FormatVersion: formatVersion, Manifest: m.Hash[:], IndexChunks: indexChunks, PackChunks: chunk.JoinHashes(packHashes),
	})
}
