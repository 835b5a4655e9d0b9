package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/sys/unix"
)

type fileID struct{ device, inode uint64 }

func getFileID(stat *unix.Stat_t) fileID { return fileID{stat.Dev, stat.Ino} }

// captureTemporaryDirectory stores /tmp, the only writable file system. The walk
// follows no link, and no process is running that could replace an entry.
func (c *capture) captureTemporaryDirectory() error {
	root := c.procPath("root")
	err := filepath.WalkDir(root+"/tmp", func(source string, _ fs.DirEntry, err error) error {
		path := strings.TrimPrefix(source, root)
		if err != nil || path == "/tmp" {
			return err
		}
		var stat unix.Stat_t
		if err := unix.Lstat(source, &stat); err != nil {
			return fmt.Errorf("stat %s: %w", path, err)
		}
		return c.captureTemporaryFile(source, TemporaryFile{Path: path}, &stat)
	})
	pathsByInode := map[uint64]string{}
	for id, path := range c.temporaryPaths {
		pathsByInode[id.inode] = path
	}
	c.process.TemporaryFiles = orderByInode(c.process.TemporaryFiles, pathsByInode)
	return err
}

func (c *capture) captureTemporaryFile(source string, file TemporaryFile, stat *unix.Stat_t) (err error) {
	file.Mode, file.ModifiedAt = stat.Mode, stat.Mtim
	switch firstPath, isHardLink := c.temporaryPaths[getFileID(stat)]; {
	case isHardLink:
		file.Mode, file.Target = 0, firstPath
	case stat.Mode&unix.S_IFMT == unix.S_IFLNK:
		file.Target, err = os.Readlink(source)
	case stat.Mode&unix.S_IFMT == unix.S_IFREG:
		file.Size = uint64(stat.Size)
		err = errors.Join(c.storeContents(source, &file, stat.Size-stat.Blocks*512), c.captureExtendedAttributes(source, file.Path))
	case stat.Mode&unix.S_IFMT == unix.S_IFDIR:
		err = c.captureExtendedAttributes(source, file.Path)
	}
	if !utf8.ValidString(file.Path + file.Target) {
		return newUnsupportedError("file %q, whose name is not UTF-8", file.Path)
	}
	if file.Mode != 0 {
		c.temporaryPaths[getFileID(stat)] = file.Path
	}
	c.process.TemporaryFiles = append(c.process.TemporaryFiles, file)
	return err
}

func (c *capture) captureExtendedAttributes(source, path string) error {
	const maxBytes = 64 << 10 // of a list and of a value
	listBytes, err := unix.Listxattr(source, nil)
	if listBytes <= 0 {
		return os.NewSyscallError("listxattr", err)
	}
	names, value := make([]byte, listBytes), make([]byte, maxBytes)
	if _, err := unix.Listxattr(source, names); err != nil {
		return os.NewSyscallError("listxattr", err)
	}
	for name := range strings.SplitSeq(string(names), "\x00") {
		if strings.HasPrefix(name, "system.") {
			return newUnsupportedError("the access control list of %q", path)
		} else if !strings.HasPrefix(name, "user.") {
			continue // a label of the host's security module
		}
		valueBytes, err := unix.Getxattr(source, name, value)
		if err != nil {
			return fmt.Errorf("read attribute %s of %s: %w", name, path, err)
		}
		c.process.Settings = append(c.process.Settings, newSetting(unix.SYS_SETXATTR, 0, 0, 0, uint64(valueBytes)).
			withBuffer(0, []byte(path+"\x00")).withBuffer(1, []byte(name+"\x00")).withBuffer(2, slices.Clone(value[:valueBytes])))
	}
	return nil
}

// describeMemoryFile returns nil for a memfd that has only F_SEAL_SEAL, like a file of /tmp.
func describeMemoryFile(link, name string) (*MemoryFile, error) {
	file, err := os.Open(link)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	seals, err := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0)
	if err != nil || seals == unix.F_SEAL_SEAL {
		return nil, os.NewSyscallError("fcntl", err)
	}
	return &MemoryFile{name, uint64(seals &^ unix.F_SEAL_EXEC)}, nil // Linux 6.3 added that seal
}

// minLargeFileBytes is the size from which reading a file on demand is cheaper
// than copying it into every sandbox.
const minLargeFileBytes = 256 << 10

// storeContents makes no large file of one with many holeBytes. The overlay would fill the holes, and
// perhaps all of /tmp, when a copy opens it for writing.
func (c *capture) storeContents(sourcePath string, file *TemporaryFile, holeBytes int64) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	if file.Size < minLargeFileBytes || holeBytes >= minLargeFileBytes || file.IsUnlinked {
		return forEachExtent(source, func(extent Range) error {
			offset, err := c.data.store(c.ctx, 1, source, extent)
			file.Extents = append(file.Extents, Extent{Position: extent.Start, Length: extent.Length(), Offset: offset})
			return err
		})
	}
	file.LargeFile, file.IsDense = fmt.Sprintf(".burst-large-%d", len(c.process.TemporaryFiles)), true
	path := filepath.Join(c.data.directory, LargeFileDirectory, file.LargeFile)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	destination, err := os.Create(path)
	if err != nil {
		return err
	}
	err = forEachExtent(source, func(extent Range) error { return copySparse(c.ctx, destination, extent.Start, source, extent) })
	return errors.Join(err, destination.Truncate(int64(file.Size)), destination.Close())
}

// forEachExtent visits the parts of file that are not holes.
func forEachExtent(file *os.File, visit func(Range) error) error {
	for end := int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return nil
		} else if err != nil {
			return err
		}
		if end, err = file.Seek(start, unix.SEEK_HOLE); err != nil {
			return err
		}
		if err := visit(Range{uint64(start), uint64(end)}); err != nil {
			return err
		}
	}
}

// resolvePath returns the path at which a copy can open the file behind a procfs
// link. Deleted files, memfds and shared anonymous memory get a temporary name.
func (c *capture) resolvePath(link string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(link, &stat); err != nil {
		return "", fmt.Errorf("stat %s: %w", link, err)
	}
	if path, isTemporary := c.temporaryPaths[getFileID(&stat)]; isTemporary {
		return path, nil
	}
	path, err := os.Readlink(link)
	switch fileType := stat.Mode & unix.S_IFMT; {
	case err != nil:
		return "", err
	case !strings.HasPrefix(path, "/") || !utf8.ValidString(path):
		return "", newUnsupportedError("file %q", path)
	case !strings.HasSuffix(path, " (deleted)"):
		return path, nil
	case fileType != unix.S_IFREG && fileType != unix.S_IFDIR:
		return "", newUnsupportedError("special file %q", path)
	}
	file := TemporaryFile{Path: fmt.Sprintf("/tmp/.burst-unlinked-%d", len(c.process.TemporaryFiles)), IsUnlinked: true}
	if name, isMemoryFile := strings.CutPrefix(strings.TrimSuffix(path, " (deleted)"), "/memfd:"); isMemoryFile {
		if file.MemoryFile, err = describeMemoryFile(link, name); err != nil {
			return "", err
		}
	}
	return file.Path, c.captureTemporaryFile(link, file, &stat)
}
