package checkpoint

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

func isTemporary(path string) bool { return strings.HasPrefix(path, "/tmp/") }

// HasLargeFiles reports whether the checkpoint has a LargeFileDirectory.
func HasLargeFiles(files []TemporaryFile) bool {
	return slices.ContainsFunc(files, func(file TemporaryFile) bool { return file.LargeFile != "" })
}

func (p *Process) hasSharedMapping(path string) bool {
	return slices.ContainsFunc(p.Mappings, func(mapping Mapping) bool { return mapping.Path == path && mapping.Flags&unix.MAP_SHARED != 0 })
}

// getMemoryFileDescriptor returns the descriptor through which the path of the memfd at index of
// Process.TemporaryFiles resolves. It is above all others that a restore uses.
func getMemoryFileDescriptor(index int) uint64 {
	return uint64(MaxDescriptors + spareReport + 1 + index)
}

// createTemporaryFiles fills /tmp with entries that their owner can open in any way.
func (r *restorer) createTemporaryFiles() {
	for index, file := range r.process.TemporaryFiles {
		path := r.String(file.Path)
		switch file.Mode & unix.S_IFMT {
		case 0:
			r.Call(unix.SYS_LINK, r.String(file.Target), path)
		case unix.S_IFLNK:
			r.Call(unix.SYS_SYMLINK, r.String(file.Target), path)
		case unix.S_IFDIR:
			r.Call(unix.SYS_MKDIR, path, 0o700)
		case unix.S_IFREG:
			if file.LargeFile != "" {
				r.Call(unix.SYS_RENAME, r.String("/tmp/"+file.LargeFile), path)
				if file.Mode&unix.S_IWUSR != 0 && (file.IsDense || r.process.hasSharedMapping(file.Path)) {
					// This copies the data to the upper layer. A mapping of the lower one, also a handler's, would miss later writes.
					r.Open(file.Path, unix.O_WRONLY)
					r.Call(unix.SYS_CLOSE, 0)
				}
				continue
			}
			if file.MemoryFile != nil {
				r.Call(unix.SYS_MEMFD_CREATE, r.String(file.MemoryFile.Name), unix.MFD_ALLOW_SEALING)
				r.Call(unix.SYS_DUP2, 0, getMemoryFileDescriptor(index))
				r.Call(unix.SYS_SYMLINK, r.String(fmt.Sprint("/proc/self/fd/", getMemoryFileDescriptor(index))), path)
			} else {
				r.Call(unix.SYS_CREAT, path, 0o700, 0, 0, 0, seccomp.SkipNotification)
			}
			r.Call(unix.SYS_FTRUNCATE, 0, file.Size)
			for _, extent := range file.Extents {
				r.Call(unix.SYS_LSEEK, 0, extent.Position, io.SeekStart)
				r.Call(unix.SYS_SENDFILE, 0, r.getDataFile(1), r.Words(extent.Offset), extent.Length).RequireResult(3)
			}
			r.Call(unix.SYS_CLOSE, 0)
		default:
			r.Call(unix.SYS_MKNOD, path, uint64(file.Mode), 0)
		}
	}
}

// finishTemporaryFiles runs once the files are open and mapped. It visits
// children before their directory, whose mode may deny access to them.
func (r *restorer) finishTemporaryFiles() {
	for index, file := range slices.Backward(r.process.TemporaryFiles) {
		path, fileType := r.String(file.Path), file.Mode&unix.S_IFMT
		if fileType != 0 && fileType != unix.S_IFLNK {
			r.Call(unix.SYS_CHMOD, path, uint64(file.Mode&^unix.S_IFMT))
		}
		if file.MemoryFile != nil {
			r.Call(unix.SYS_FCNTL, getMemoryFileDescriptor(index), unix.F_ADD_SEALS, file.MemoryFile.Seals)
			r.Call(unix.SYS_CLOSE, getMemoryFileDescriptor(index))
		}
		times := r.Value([2]unix.Timespec{file.ModifiedAt, file.ModifiedAt})
		r.Call(unix.SYS_UTIMENSAT, stub.CurrentDirectory, path, times, unix.AT_SYMLINK_NOFOLLOW)
		if file.IsUnlinked && fileType == unix.S_IFDIR {
			r.Call(unix.SYS_RMDIR, path)
		} else if file.IsUnlinked {
			r.Call(unix.SYS_UNLINK, path)
		}
	}
}
