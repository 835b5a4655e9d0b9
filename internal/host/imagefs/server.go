package imagefs

import (
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// cacheSeconds is how long the kernel may cache a name, an absent name or attributes.
const cacheSeconds = math.MaxInt32

// server answers the kernel's requests. An inode number is a volume ID and a node ID, and volume IDs
// are not reused, so there is no lookup count to track.
type server struct {
	fuse.RawFileSystem
	fileSystem *FileSystem
}

func newServer(fileSystem *FileSystem) *server {
	return &server{RawFileSystem: fuse.NewDefaultRawFileSystem(), fileSystem: fileSystem}
}

func (v *Volume) getInode(id manifest.NodeID) uint64 { return uint64(v.id)<<32 | uint64(id) }

// getSerialNumber returns st_ino, which is the same on every host.
func getSerialNumber(id manifest.NodeID) uint64 { return uint64(id) + fuse.FUSE_ROOT_ID + 1 }

// resolveInode counts a request and returns a nil volume if the inode's volume is closed.
func (s *server) resolveInode(inode uint64) (*Volume, manifest.NodeID) {
	s.fileSystem.metrics.requests.Inc()
	return s.fileSystem.findVolume(inode), manifest.NodeID(inode)
}

func (s *server) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	volume, id := s.resolveInode(header.NodeId)
	found := true
	if header.NodeId == fuse.FUSE_ROOT_ID {
		s.fileSystem.mutex.RLock()
		volume, id = s.fileSystem.volumesByName[name], manifest.RootNode
		s.fileSystem.mutex.RUnlock()
	} else if volume != nil {
		id, found = volume.manifest.FindChild(id, name)
	}
	if volume == nil {
		return fuse.ENOENT
	}
	// Success with node ID zero makes the kernel cache the name's absence.
	out.EntryValid, out.AttrValid = cacheSeconds, cacheSeconds
	if found {
		out.NodeId, out.Attr = volume.getInode(id), volume.getAttributes(id)
	}
	return fuse.OK
}

func (s *server) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	volume, id := s.resolveInode(in.NodeId)
	switch {
	case in.NodeId == fuse.FUSE_ROOT_ID:
		out.Attr = fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: syscall.S_IFDIR | 0o111, Nlink: 1}
	case volume == nil:
		return fuse.ENOENT
	default:
		out.Attr = volume.getAttributes(id)
	}
	out.AttrValid = cacheSeconds
	return fuse.OK
}

func (v *Volume) getAttributes(id manifest.NodeID) fuse.Attr {
	node := v.manifest.Node(id)
	attributes := fuse.Attr{
		Ino: getSerialNumber(id), Size: uint64(node.Size), Blocks: uint64(node.Size+511) / 512, Blksize: manifest.PageSize,
		Mode: node.Mode, Nlink: 1, Owner: fuse.Owner{Uid: node.UID, Gid: node.GID},
	}
	modified := time.Unix(0, node.ModifiedUnixNs)
	attributes.SetTimes(&modified, &modified, &modified)
	return attributes
}

func (s *server) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	volume, id := s.resolveInode(header.NodeId)
	if volume == nil {
		return nil, fuse.ENOENT
	}
	return []byte(volume.manifest.Node(id).LinkTarget), fuse.OK
}

// Open returns ENOSYS, after which the kernel opens files without a request and keeps their pages.
func (s *server) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

// OpenDir returns ENOSYS, after which the kernel opens directories without a request and caches listings.
func (s *server) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

// Flush returns ENOSYS, after which the kernel closes files without a request.
func (s *server) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

func (s *server) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: manifest.PageSize, Frsize: manifest.PageSize, NameLen: syscall.NAME_MAX}
	return fuse.OK
}

// ReadDir refuses to list the mount point, so a volume is reachable only through its random name.
func (s *server) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	volume, id := s.resolveInode(in.NodeId)
	if volume == nil {
		return fuse.EACCES
	}
	directory := volume.manifest.Node(id)
	for offset := in.Offset; offset < uint64(directory.ChildCount)+2; offset++ {
		name, child := ".", id
		if offset == 1 {
			name, child = "..", directory.Parent
		} else if offset > 1 {
			child = directory.FirstChild + manifest.NodeID(offset-2)
			name = volume.manifest.Node(child).Name
		}
		if !out.AddDirEntry(fuse.DirEntry{Name: name, Mode: volume.manifest.Node(child).Mode, Ino: getSerialNumber(child)}) {
			break
		}
	}
	return fuse.OK
}

func (s *server) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	volume, id := s.resolveInode(in.NodeId)
	if volume == nil {
		return nil, fuse.EIO
	}
	var byteCount int
	var err error
	if s.fileSystem.prefetchers.contains(in.Pid) {
		byteCount, err = volume.readFile(id, buffer[:in.Size], int64(in.Offset), false)
	} else {
		byteCount, err = volume.serveFault(int(in.Pid), in.Uid, id, buffer[:in.Size], int64(in.Offset))
	}
	if err != nil {
		return nil, fuse.EIO
	}
	return fuse.ReadResultData(buffer[:byteCount]), fuse.OK
}
