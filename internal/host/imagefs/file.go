package imagefs

import (
	"io"
	"io/fs"
	"syscall"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// Open implements fs.FS for regular files, without using the mount. It does not follow symbolic links.
// The file also implements io.ReaderAt and io.Seeker.
func (v *Volume) Open(name string) (fs.File, error) {
	id, err := v.findNode("open", name)
	if err != nil {
		return nil, err
	}
	node := v.manifest.Node(id)
	if node.Type() != syscall.S_IFREG {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrInvalid}
	}
	return file{io.NewSectionReader(fileReader{v, id}, 0, node.Size), fileInfo{node}}, nil
}

// Stat implements fs.StatFS. It does not follow symbolic links.
func (v *Volume) Stat(name string) (fs.FileInfo, error) {
	id, err := v.findNode("stat", name)
	if err != nil {
		return nil, err
	}
	return fileInfo{v.manifest.Node(id)}, nil
}

// Lstat implements fs.ReadLinkFS.
func (v *Volume) Lstat(name string) (fs.FileInfo, error) { return v.Stat(name) }

// ReadLink implements fs.ReadLinkFS.
func (v *Volume) ReadLink(name string) (string, error) {
	id, err := v.findNode("readlink", name)
	if err != nil {
		return "", err
	}
	node := v.manifest.Node(id)
	if node.Type() != syscall.S_IFLNK {
		return "", &fs.PathError{Op: "readlink", Path: name, Err: fs.ErrInvalid}
	}
	return node.LinkTarget, nil
}

// ReadDir implements fs.ReadDirFS. It reads only the manifest.
func (v *Volume) ReadDir(name string) (entries []fs.DirEntry, err error) {
	id, err := v.findNode("readdir", name)
	if err != nil {
		return nil, err
	}
	directory := v.manifest.Node(id)
	for index := range manifest.NodeID(directory.ChildCount) {
		entries = append(entries, fs.FileInfoToDirEntry(fileInfo{v.manifest.Node(directory.FirstChild + index)}))
	}
	return entries, nil
}

func (v *Volume) findNode(operation, name string) (manifest.NodeID, error) {
	id, found := v.manifest.FindPath(name)
	if !found {
		return 0, &fs.PathError{Op: operation, Path: name, Err: fs.ErrNotExist}
	}
	return id, nil
}

// fileReader relies on its SectionReader to report the end of the file.
type fileReader struct {
	volume *Volume
	id     manifest.NodeID
}

func (r fileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.volume.readFile(r.id, buffer, offset, false)
}

type file struct {
	*io.SectionReader
	info fileInfo
}

func (f file) Stat() (fs.FileInfo, error) { return f.info, nil }
func (f file) Close() error               { return nil }

var fileTypes = map[uint32]fs.FileMode{syscall.S_IFDIR: fs.ModeDir, syscall.S_IFLNK: fs.ModeSymlink}

type fileInfo struct{ node *manifest.Node }

func (i fileInfo) Name() string { return i.node.Name }
func (i fileInfo) Size() int64  { return i.node.Size }
func (i fileInfo) Mode() fs.FileMode {
	return fileTypes[i.node.Type()] | fs.FileMode(i.node.Mode).Perm()
}
func (i fileInfo) ModTime() time.Time { return time.Unix(0, i.node.ModifiedUnixNs) }
func (i fileInfo) IsDir() bool        { return i.Mode().IsDir() }
func (i fileInfo) Sys() any           { return nil }
