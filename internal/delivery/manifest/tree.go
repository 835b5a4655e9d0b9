package manifest

import (
	"slices"
	"sort"
	"strings"
	"syscall"

	"github.com/burst-runtime/burst/internal/delivery/manifest/manifestpb"
)

// NodeID is the index of a node in its manifest.
type NodeID uint32

// RootNode is the top directory.
const RootNode NodeID = 0

// maxFileSize keeps every page index within 32 bits.
const maxFileSize = PageSize << 31

// Node is a directory, regular file or symbolic link.
type Node struct {
	Name           string
	LinkTarget     string
	Size           int64
	ModifiedUnixNs int64
	// Mode is st_mode: file type and permission bits.
	Mode     uint32
	UID, GID uint32
	Parent   NodeID
	// The children are ChildCount consecutive nodes from FirstChild, sorted by name.
	FirstChild NodeID
	ChildCount uint32

	extents []extent
}

// extent maps consecutive chunk-sized ranges of a file to consecutive data chunks.
type extent struct {
	firstRange, endRange uint32
	firstChunk           uint32
}

// Type returns syscall.S_IFDIR, S_IFREG or S_IFLNK.
func (n *Node) Type() uint32 { return n.Mode & syscall.S_IFMT }

// NodeCount returns the number of nodes.
func (m *Manifest) NodeCount() int { return len(m.nodes) }

// Node returns a node, which the caller must not modify.
func (m *Manifest) Node(id NodeID) *Node { return &m.nodes[id] }

// FindChild returns the child of parent with the given name.
func (m *Manifest) FindChild(parent NodeID, name string) (NodeID, bool) {
	node := &m.nodes[parent]
	children := m.nodes[node.FirstChild:][:node.ChildCount]
	index, found := sort.Find(len(children), func(index int) int { return strings.Compare(name, children[index].Name) })
	return node.FirstChild + NodeID(index), found
}

// FindPath returns the node at a slash-separated relative path, without following symbolic links.
func (m *Manifest) FindPath(path string) (NodeID, bool) {
	id, found := RootNode, true
	if path == "." {
		return id, true
	}
	for name := range strings.SplitSeq(path, "/") {
		if id, found = m.FindChild(id, name); !found {
			break
		}
	}
	return id, found
}

// GetPath is the inverse of FindPath.
func (m *Manifest) GetPath(id NodeID) string {
	if id == RootNode {
		return "."
	}
	var names []string
	for ; id != RootNode; id = m.nodes[id].Parent {
		names = append(names, m.nodes[id].Name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// HasPage reports whether page lies within a regular file.
func (m *Manifest) HasPage(page Page) bool {
	return int(page.Node) < len(m.nodes) && m.nodes[page.Node].Type() == syscall.S_IFREG &&
		page.Offset() < m.nodes[page.Node].Size
}

// FindChunk returns the index of the data chunk that holds page, or false for a page in a hole.
func (m *Manifest) FindChunk(page Page) (chunkIndex int, found bool) {
	extents, rangeIndex := m.nodes[page.Node].extents, page.Index>>m.chunkHeight
	index := sort.Search(len(extents), func(index int) bool { return extents[index].endRange > rangeIndex })
	if index == len(extents) || extents[index].firstRange > rangeIndex {
		return 0, false
	}
	return int(extents[index].firstChunk + rangeIndex - extents[index].firstRange), true
}

// decodeNodes validates a stored tree and derives parents, children and chunk indexes.
func (r *Root) decodeNodes(storedNodes []*manifestpb.Node) ([]Node, error) {
	if len(storedNodes) == 0 || storedNodes[0].Mode&syscall.S_IFMT != syscall.S_IFDIR {
		return nil, newInvalidError("first node is not a directory")
	}
	nodes := make([]Node, len(storedNodes))
	nextChild, nextChunk := 1, 0
	for index, stored := range storedNodes {
		node := &nodes[index]
		if index >= nextChild || int(stored.ChildCount) > len(nodes)-nextChild {
			return nil, newInvalidError("node %d has no parent, or children beyond the last node", index)
		}
		if err := validateNode(stored, index == 0); err != nil {
			return nil, err
		}
		*node = Node{
			Name: string(stored.Name), LinkTarget: string(stored.LinkTarget), Size: int64(stored.Size),
			ModifiedUnixNs: stored.ModifiedUnixNs, Mode: stored.Mode, UID: stored.Uid, GID: stored.Gid,
			Parent: node.Parent, FirstChild: NodeID(nextChild), ChildCount: stored.ChildCount,
		}
		if index > 1 && nodes[index-1].Parent == node.Parent && nodes[index-1].Name >= node.Name {
			return nil, newInvalidError("node %q is out of order", node.Name)
		}
		for range stored.ChildCount {
			nodes[nextChild].Parent = NodeID(index)
			nextChild++
		}
		var err error
		if nextChunk, err = r.decodeExtents(node, stored.Extents, nextChunk); err != nil {
			return nil, err
		}
	}
	if nextChunk != r.dataChunkCount {
		return nil, newInvalidError("files have %d data chunks, expected %d", nextChunk, r.dataChunkCount)
	}
	return nodes, nil
}

func validateNode(stored *manifestpb.Node, isRoot bool) error {
	name := string(stored.Name)
	if !isRoot && (name == "" || name == "." || name == ".." || len(name) > syscall.NAME_MAX || strings.ContainsAny(name, "/\x00")) {
		return newInvalidError("%q is not a file name", name)
	}
	var isValid bool
	switch stored.Mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		isValid = stored.Size == 0
	case syscall.S_IFREG:
		isValid = stored.ChildCount == 0 && stored.Size <= maxFileSize
	case syscall.S_IFLNK:
		isValid = stored.ChildCount == 0 && stored.Size == uint64(len(stored.LinkTarget)) &&
			stored.Size < PageSize && len(stored.Extents) == 0
	}
	if !isValid {
		return newInvalidError("node %q has mode %#o, size %d and %d children", name, stored.Mode, stored.Size, stored.ChildCount)
	}
	return nil
}

// decodeExtents sets node.extents and returns the index of the first data chunk after them.
func (r *Root) decodeExtents(node *Node, lengths []uint32, nextChunk int) (int, error) {
	if len(lengths)%2 != 0 {
		return 0, newInvalidError("file %q has %d extent lengths, expected pairs", node.Name, len(lengths))
	}
	rangeCount := divideUp(node.Size, int64(r.ChunkSize()))
	var end int64
	for pair := range slices.Chunk(lengths, 2) {
		first := end + int64(pair[0])
		end = first + int64(pair[1])
		if end > rangeCount {
			return 0, newInvalidError("file %q of %d bytes has an extent that ends at chunk %d", node.Name, node.Size, end)
		}
		node.extents = append(node.extents, extent{uint32(first), uint32(end), uint32(nextChunk)})
		nextChunk += int(pair[1])
	}
	return nextChunk, nil
}
