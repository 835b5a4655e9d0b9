package manifest

import (
	"context"
	"errors"
	"fmt"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifestpb"
)

const maxPackPages = chunk.Size / PageSize

// WorkingSetRoot is the first chunk of a working set. It names the chunks that hold the rest.
type WorkingSetRoot struct {
	IndexChunks []chunk.Hash
	PackChunks  []chunk.Hash

	manifest chunk.Hash
}

// WorkingSet is a list of pages whose hashes are proven to be the manifest's. Concurrent use is safe.
type WorkingSet struct {
	WorkingSetRoot
	// Pages holds distinct pages in pack order.
	Pages []Page

	source     chunk.Source
	pageHashes []chunk.Hash
	packBounds []int
}

// LoadWorkingSetRoot reads the root chunk of the working set with the given hash.
func LoadWorkingSetRoot(ctx context.Context, source chunk.Source, hash chunk.Hash) (*WorkingSetRoot, error) {
	var stored manifestpb.WorkingSetRoot
	if err := readMessage(ctx, source, []chunk.Hash{hash}, &stored); err != nil {
		return nil, fmt.Errorf("read working set %s: %w", hash, err)
	}
	if stored.FormatVersion != formatVersion {
		return nil, newInvalidError("working set %s has format version %d, expected %d", hash, stored.FormatVersion, formatVersion)
	}
	indexChunks, indexErr := chunk.SplitHashes(stored.IndexChunks)
	packChunks, packErr := chunk.SplitHashes(stored.PackChunks)
	manifest, manifestErr := chunk.HashFromBytes(stored.Manifest)
	if err := errors.Join(indexErr, packErr, manifestErr); err != nil {
		return nil, newInvalidError("working set %s: %v", hash, err)
	}
	return &WorkingSetRoot{IndexChunks: indexChunks, PackChunks: packChunks, manifest: manifest}, nil
}

// LoadWorkingSet reads a working set's index and verifies its proof against the manifest.
func (m *Manifest) LoadWorkingSet(ctx context.Context, root *WorkingSetRoot) (*WorkingSet, error) {
	if root.manifest != m.Hash {
		return nil, newInvalidError("working set belongs to manifest %s, expected %s", root.manifest, m.Hash)
	}
	var index manifestpb.WorkingSetIndex
	if err := readMessage(ctx, m.source, root.IndexChunks, &index); err != nil {
		return nil, fmt.Errorf("read working set index: %w", err)
	}
	pageCount := len(index.Nodes)
	if len(index.PageIndexes) != pageCount {
		return nil, newInvalidError("working set has %d nodes and %d page indexes", pageCount, len(index.PageIndexes))
	}
	set := &WorkingSet{WorkingSetRoot: *root, source: m.source, Pages: make([]Page, pageCount)}
	for position := range set.Pages {
		set.Pages[position] = Page{NodeID(index.Nodes[position]), index.PageIndexes[position]}
	}
	if err := m.validatePages(set.Pages); err != nil {
		return nil, err
	}
	if set.packBounds = findPackBounds(set.Pages); len(root.PackChunks) != len(set.packBounds)-1 {
		return nil, newInvalidError("working set has %d packs, expected %d", len(root.PackChunks), len(set.packBounds)-1)
	}
	var err error
	if set.pageHashes, err = m.verifyProof(set.Pages, &index); err != nil {
		return nil, err
	}
	return set, nil
}

// findPackBounds returns the position in pages at which each pack starts, and then len(pages). A run of one
// file's pages that fills a pack gets packs of its own, which are then the same chunks in every version
// that uses those pages of that file.
func findPackBounds(pages []Page) []int {
	bounds := []int{0}
	endPacksAt := func(end int) {
		for start := bounds[len(bounds)-1]; start < end; start += maxPackPages {
			bounds = append(bounds, min(start+maxPackPages, end))
		}
	}
	for runStart, runEnd := 0, 0; runStart < len(pages); runStart = runEnd {
		for runEnd < len(pages) && pages[runEnd].Node == pages[runStart].Node {
			runEnd++
		}
		if runEnd-runStart >= maxPackPages {
			endPacksAt(runStart)
			endPacksAt(runEnd)
		}
	}
	endPacksAt(len(pages))
	return bounds
}

func (m *Manifest) validatePages(pages []Page) error {
	seen := make(map[Page]bool, len(pages))
	for _, page := range pages {
		if !m.HasPage(page) || seen[page] {
			return newInvalidError("page %d of node %d is repeated or outside every file", page.Index, page.Node)
		}
		seen[page] = true
	}
	return nil
}

// verifyProof returns the hash that the manifest gives each page.
func (m *Manifest) verifyProof(pages []Page, index *manifestpb.WorkingSetIndex) ([]chunk.Hash, error) {
	claimed, proof := hashReader(index.PageHashes), hashReader(index.ProofHashes)
	hashes := make([]chunk.Hash, len(pages))
	leaves := make([]merkleNode, 0, len(pages))
	for position, page := range pages {
		hashes[position] = zeroPageHash
		if leaf, found := m.findLeaf(page); found {
			hashes[position] = claimed.readHash()
			leaves = append(leaves, merkleNode{leaf, hashes[position]})
		}
	}
	actual := m.foldLeaves(leaves, func(int, int) chunk.Hash { return proof.readHash() })
	if actual != m.pageRoot {
		return nil, newInvalidError("working set proves page root %s, expected %s", actual, m.pageRoot)
	}
	return hashes, nil
}

// hashReader consumes joined hashes. Past the end it yields the zero hash.
type hashReader []byte

func (r *hashReader) readHash() (hash chunk.Hash) {
	*r = (*r)[copy(hash[:], *r):]
	return hash
}

// GetPackPages returns the pages that pack packIndex holds.
func (s *WorkingSet) GetPackPages(packIndex int) []Page {
	return s.Pages[s.packBounds[packIndex]:s.packBounds[packIndex+1]]
}

// ReadPack returns the verified contents of GetPackPages(packIndex), in buffer if it is large enough.
// The last page of a file is padded with zeros.
func (s *WorkingSet) ReadPack(ctx context.Context, buffer []byte, packIndex int) ([]byte, error) {
	data, err := readChunk(ctx, s.source, buffer[:0], s.PackChunks[packIndex])
	if err != nil {
		return nil, err
	}
	pages := s.GetPackPages(packIndex)
	if len(data) != len(pages)*PageSize {
		return nil, newInvalidError("pack %d has %d bytes, expected %d pages", packIndex, len(data), len(pages))
	}
	for index, actual := range hashPages(data) {
		if expected := s.pageHashes[s.packBounds[packIndex]+index]; actual != expected {
			return nil, newInvalidError("page %d of node %d has hash %s, expected %s", pages[index].Index, pages[index].Node, actual, expected)
		}
	}
	return data, nil
}
