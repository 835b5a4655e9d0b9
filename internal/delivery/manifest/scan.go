package manifest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/manifest/manifestpb"
)

// scannedTree is a directory tree in manifest order, with the path of each node.
type scannedTree struct {
	nodes []*manifestpb.Node
	paths []string
}

func scanTree(directory string) (*scannedTree, error) {
	tree := &scannedTree{}
	if err := tree.addNode(directory, ""); err != nil {
		return nil, err
	}
	for index := 0; index < len(tree.nodes); index++ {
		if tree.nodes[index].Mode&syscall.S_IFMT != syscall.S_IFDIR {
			continue
		}
		entries, err := os.ReadDir(tree.paths[index])
		if err != nil {
			return nil, err
		}
		tree.nodes[index].ChildCount = uint32(len(entries))
		for _, entry := range entries {
			if err := tree.addNode(filepath.Join(tree.paths[index], entry.Name()), entry.Name()); err != nil {
				return nil, err
			}
		}
	}
	return tree, nil
}

func (t *scannedTree) addNode(path, name string) error {
	var stat unix.Stat_t
	if err := unix.Lstat(path, &stat); err != nil {
		return fmt.Errorf("stat %s: %w", path, err)
	}
	node := &manifestpb.Node{Name: []byte(name), Mode: stat.Mode, Uid: stat.Uid, Gid: stat.Gid, ModifiedUnixNs: stat.Mtim.Nano()}
	switch stat.Mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
	case syscall.S_IFREG:
		if stat.Size > maxFileSize {
			return fmt.Errorf("%s has %d bytes, limit is %d", path, stat.Size, maxFileSize)
		}
		node.Size = uint64(stat.Size)
	case syscall.S_IFLNK:
		target, err := os.Readlink(path)
		if err != nil {
			return err
		}
		node.LinkTarget, node.Size = []byte(target), uint64(len(target))
	default:
		return fmt.Errorf("%s has mode %#o, expected a directory, regular file or symbolic link", path, stat.Mode)
	}
	t.nodes, t.paths = append(t.nodes, node), append(t.paths, path)
	return nil
}

// findDataRanges returns the index of each chunk-sized range of a file that is not entirely a hole.
func findDataRanges(path string, size, chunkSize int64) ([]uint32, error) {
	if size <= chunkSize {
		return make([]uint32, divideUp(size, chunkSize)), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var ranges []uint32
	for next := int64(0); next*chunkSize < size; {
		start, err := file.Seek(next*chunkSize, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break
		} else if err != nil {
			return nil, err
		}
		end, err := file.Seek(start, unix.SEEK_HOLE)
		if err != nil {
			return nil, err
		}
		for next = start / chunkSize; next*chunkSize < min(end, size); next++ {
			ranges = append(ranges, uint32(next))
		}
	}
	return ranges, nil
}
