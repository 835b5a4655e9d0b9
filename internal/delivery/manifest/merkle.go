package manifest

import (
	"cmp"
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// The page tree is a binary Merkle tree with one leaf for each page of each data chunk. Its height
// follows from the manifest's root, so a leaf cannot be mistaken for an interior node. A subtree
// without leaves has the zero hash.

var (
	zeroPage     [PageSize]byte
	zeroPageHash = chunk.Hash(sha256.Sum256(zeroPage[:]))
)

// merkleNode is a node of the page tree, with its index within its level.
type merkleNode struct {
	index int
	hash  chunk.Hash
}

func isZeroPage(page []byte) bool { return [PageSize]byte(page) == zeroPage }

func hashPage(page []byte) chunk.Hash {
	if isZeroPage(page) {
		return zeroPageHash
	}
	return sha256.Sum256(page)
}

func hashPages(data []byte) []chunk.Hash {
	hashes := make([]chunk.Hash, 0, len(data)/PageSize)
	for page := range slices.Chunk(data, PageSize) {
		hashes = append(hashes, hashPage(page))
	}
	return hashes
}

func hashPair(left, right chunk.Hash) chunk.Hash {
	var pair [2 * chunk.HashSize]byte
	copy(pair[:], left[:])
	copy(pair[chunk.HashSize:], right[:])
	return sha256.Sum256(pair[:])
}

// hashSubtree returns the hash of the node with the given index, height levels above leaves.
func hashSubtree(leaves []chunk.Hash, height, index int) chunk.Hash {
	switch {
	case index<<height >= len(leaves):
		return chunk.Hash{}
	case height == 0:
		return leaves[index]
	}
	return hashPair(hashSubtree(leaves, height-1, 2*index), hashSubtree(leaves, height-1, 2*index+1))
}

// getTreeHeight returns the height of the smallest tree with at least leafCount leaves.
func getTreeHeight(leafCount int) int { return bits.Len(uint(max(leafCount, 1) - 1)) }

// findLeaf returns the leaf index of page, or false for a page in a hole.
func (m *Manifest) findLeaf(page Page) (int, bool) {
	chunkIndex, found := m.FindChunk(page)
	return chunkIndex<<m.chunkHeight + int(page.Index)%m.PagesPerChunk(), found
}

// foldLeaves computes the page root from some distinct leaves, which it overwrites. It calls
// getSibling, bottom up and left to right, for each node that the leaves do not determine.
func (m *Manifest) foldLeaves(nodes []merkleNode, getSibling func(height, index int) chunk.Hash) chunk.Hash {
	if len(nodes) == 0 {
		return m.pageRoot
	}
	slices.SortFunc(nodes, func(a, b merkleNode) int { return cmp.Compare(a.index, b.index) })
	for height := range m.chunkHeight + getTreeHeight(m.dataChunkCount) {
		parents := nodes[:0]
		for index := 0; index < len(nodes); index++ {
			node := nodes[index]
			switch {
			case node.index%2 == 1:
				node.hash = hashPair(getSibling(height, node.index-1), node.hash)
			case index+1 < len(nodes) && nodes[index+1].index == node.index+1:
				index++
				node.hash = hashPair(node.hash, nodes[index].hash)
			default:
				node.hash = hashPair(node.hash, getSibling(height, node.index+1))
			}
			parents = append(parents, merkleNode{node.index / 2, node.hash})
		}
		nodes = parents
	}
	return nodes[0].hash
}
