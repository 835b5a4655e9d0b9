package bundle

import (
	"io/fs"
	"path"
	"strings"
	"syscall"
)

// ResolveInRoot returns the name in snapshot of the file that a sandbox finds at sandboxPath. The name has no symbolic link,
// and snapshot gets no name that leads through one, so it may be an os.DirFS of an untrusted root.
func ResolveInRoot(snapshot fs.FS, sandboxPath string) (string, error) {
	resolved, pending := "/", strings.Split(sandboxPath, "/")
	for linkCount := 0; len(pending) > 0; {
		next := path.Join(resolved, pending[0])
		pending = pending[1:]
		info, err := fs.Lstat(snapshot, path.Join(RootDirectory, next))
		if err != nil {
			return "", err
		} else if info.Mode().Type() != fs.ModeSymlink {
			resolved = next
			continue
		}
		if linkCount++; linkCount > maxLinkDepth {
			return "", &fs.PathError{Op: "resolve", Path: sandboxPath, Err: syscall.ELOOP}
		}
		target, err := fs.ReadLink(snapshot, path.Join(RootDirectory, next))
		if err != nil {
			return "", err
		} else if path.IsAbs(target) {
			resolved = "/"
		}
		pending = append(strings.Split(target, "/"), pending...)
	}
	return path.Join(RootDirectory, resolved), nil
}
