//go:build linux

package bundle

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Extract is Assemble for a bundle that has a whole root.
func Extract(ctx context.Context, r io.Reader, rootDirectory string) error {
	return Assemble(rootDirectory, RuntimeProvided, NewBundleSource(ctx, r))
}

// Assemble applies sources to rootDirectory, which must be absent or empty, and then adds the bootstrap of this release for a
// function of runtime. It treats the sources as untrusted, and writes nothing outside rootDirectory. Everything that it creates is readable
// by all users. A malformed or oversized source is an *InvalidError. After an error, the caller removes rootDirectory.
func Assemble(rootDirectory, runtime string, sources ...Source) error {
	x := &extractor{
		rootDirectory: rootDirectory, section: SectionRoot, startedAt: time.Now(), buffer: make([]byte, copyBufferBytes),
		directories: map[string]time.Time{".": modificationTime},
		quota:       quota{maxEntryCount: MaxEntryCount + maxRuntimeEntryCount, maxBytes: MaxUnpackedBytes + maxRuntimeBytes},
	}
	if err := os.MkdirAll(rootDirectory, 0o755); err != nil {
		return err
	}
	for _, source := range sources {
		if err := source(x); err != nil {
			return err
		}
	}
	if err := x.installBootstrap(runtime); err != nil {
		return err
	}
	for name, modifiedAt := range x.directories {
		if err := errors.Join(os.Chmod(x.getPath(name), 0o755), x.setModificationTime(name, modifiedAt)); err != nil {
			return err
		}
	}
	return nil
}

// extractor is the Sink that writes a root.
type extractor struct {
	rootDirectory string
	// directories has the modification time of every directory. The extractor resolves links itself, and passes
	// the kernel only paths whose parent is one of these, so no path leads through a link.
	directories map[string]time.Time
	section     Section
	// layerNames has the entries of the current SectionLayer and their parents, which its whiteouts do not hide.
	layerNames map[string]bool
	// restatedLinks has those of its links that a lower layer had too.
	restatedLinks map[string]bool
	quota         quota
	buffer        []byte
	startedAt     time.Time
}

func (x *extractor) BeginSection(section Section) error {
	x.section, x.layerNames, x.restatedLinks = section, map[string]bool{}, map[string]bool{}
	return nil
}

func (x *extractor) AddEntry(header *tar.Header, content io.Reader) error {
	if x.section == SectionLayer && strings.HasPrefix(path.Base(header.Name), whiteoutPrefix) && x.isBelowReplacedDirectory(header.Name) {
		return x.quota.charge(header.Name, uint64(header.Size))
	}
	name, err := x.resolveEntryName(header)
	if err != nil || name == "." {
		return err
	}
	if x.section == SectionLayer && strings.HasPrefix(path.Base(name), whiteoutPrefix) {
		return x.applyWhiteout(name)
	}
	for parent := name; x.section == SectionLayer && !x.layerNames[parent]; parent = path.Dir(parent) {
		x.layerNames[parent] = true
	}
	modifiedAt := x.getModificationTime(name, header)
	if header.Typeflag == tar.TypeDir && x.isDirectory(name) && x.section != sectionFormat1 {
		x.directories[name] = modifiedAt
		return nil
	}
	err = x.createEntry(name, header, content)
	if errors.Is(err, fs.ErrExist) && x.section == sectionFormat1 {
		return newInvalidError("the bundle has entry %q twice", name)
	} else if errors.Is(err, fs.ErrExist) {
		if x.section == SectionLayer {
			x.restatedLinks[name] = x.isRestatedLink(name, header)
		}
		if err = x.remove(name); err == nil {
			err = x.createEntry(name, header, content)
		}
	}
	switch {
	case err != nil || header.Typeflag == tar.TypeLink:
		return err
	case header.Typeflag == tar.TypeDir:
		x.directories[name] = modifiedAt
		return nil
	}
	return x.setModificationTime(name, modifiedAt)
}

// AddFiles writes the batches concurrently, because the creation of files is most of the time for a runtime. It resolves
// every name first, and creates no link afterwards, so no path leads through one.
func (x *extractor) AddFiles(batches []Batch) error {
	names := make([][]string, len(batches))
	for index, batch := range batches {
		for _, header := range batch.Headers {
			name, err := x.resolveEntryName(header)
			if err == nil && name == "." {
				err = newInvalidError("entry %.200q is the root, but no directory", header.Name)
			} else if err == nil && x.hasEntry(name) {
				err = x.remove(name)
			}
			if err != nil {
				return err
			}
			names[index] = append(names[index], name)
		}
	}
	group, failed := errgroup.WithContext(context.Background())
	for index, batch := range batches {
		group.Go(func() error {
			buffer := make([]byte, copyBufferBytes)
			for position, header := range batch.Headers {
				name := names[index][position]
				if err := writeFile(x.getPath(name), header, io.LimitReader(batch.Contents, header.Size), buffer); err != nil {
					return err
				}
				if err := cmp.Or(x.setModificationTime(name, header.ModTime), failed.Err()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// resolveEntryName returns a name whose parent is a directory.
func (x *extractor) resolveEntryName(header *tar.Header) (string, error) {
	name := header.Name
	if x.section != sectionFormat1 {
		name = path.Clean(strings.TrimLeft(name, "/"))
	}
	if !isLocal(name) {
		return "", newInvalidError("entry %.200q leaves the root file system", header.Name)
	}
	if err := errors.Join(checkRootName(name), x.quota.charge(name, uint64(header.Size))); err != nil {
		return "", err
	}
	if x.section == sectionFormat1 && (name != path.Clean(name) || !x.isDirectory(path.Dir(name))) {
		return "", newInvalidError("entry %q is not in a directory of the bundle", name)
	}
	directory, err := x.makeDirectory(path.Dir(name))
	return path.Join(directory, path.Base(name)), err
}

func checkRootName(name string) error { return checkName(strings.TrimPrefix(name, TaskRoot[1:]+"/")) }

// makeDirectory follows the links in name as the kernel will in a sandbox, and creates the directories that are missing.
func (x *extractor) makeDirectory(name string) (resolved string, err error) {
	if x.isDirectory(name) {
		return name, nil
	}
	resolved = "."
	pending := strings.Split(name, "/")
	for linkCount := 0; len(pending) > 0; {
		next := path.Join(".", path.Join("/", resolved, pending[0]))
		if pending = pending[1:]; x.isDirectory(next) {
			resolved = next
			continue
		}
		if err := checkRootName(next); err != nil {
			return "", err
		}
		target, err := os.Readlink(x.getPath(next))
		if errors.Is(err, fs.ErrNotExist) {
			if err := errors.Join(x.quota.charge(next, 0), os.Mkdir(x.getPath(next), 0o755)); err != nil {
				return "", err
			}
			x.directories[next], resolved = modificationTime, next
			continue
		}
		if linkCount++; errors.Is(err, unix.EINVAL) || linkCount > maxLinkDepth {
			return "", newInvalidError("entries are inside %q, but %q is a file or a loop of links", name, next)
		} else if err != nil {
			return "", err
		}
		if path.IsAbs(target) {
			resolved = "."
		}
		pending = append(strings.Split(target, "/"), pending...)
	}
	return resolved, nil
}

// createEntry fails with fs.ErrExist, before it reads content, if name exists.
func (x *extractor) createEntry(name string, header *tar.Header, content io.Reader) error {
	switch {
	case header.Typeflag == tar.TypeDir:
		return os.Mkdir(x.getPath(name), 0o755)
	case header.Typeflag == tar.TypeSymlink:
		if header.Linkname == "" || len(header.Linkname) > maxPathBytes || strings.ContainsRune(header.Linkname, 0) {
			return newInvalidError("entry %q is a symbolic link with an invalid target", name)
		}
		return os.Symlink(header.Linkname, x.getPath(name))
	case header.Typeflag == tar.TypeReg:
		return writeFile(x.getPath(name), header, content, x.buffer)
	case header.Typeflag == tar.TypeLink && x.section == SectionLayer:
		return x.createHardLink(name, header.Linkname)
	default:
		return newInvalidError("entry %q has the unsupported type %q", name, header.Typeflag)
	}
}

func writeFile(filePath string, header *tar.Header, content io.Reader, buffer []byte) error {
	mode := fs.FileMode(0o644)
	if header.Mode&0o111 != 0 {
		mode = 0o755
	}
	file, err := os.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	// Hiding File.ReadFrom makes CopyBuffer use buffer.
	copiedBytes, err := io.CopyBuffer(struct{ io.Writer }{file}, content, buffer)
	if err == nil && copiedBytes != header.Size {
		err = fmt.Errorf("entry %q has %d bytes, expected %d", header.Name, copiedBytes, header.Size)
	}
	return errors.Join(err, file.Chmod(mode), file.Close())
}

// remove deletes name, if it exists, with everything in it.
func (x *extractor) remove(name string) error {
	if x.isDirectory(name) {
		children, err := os.ReadDir(x.getPath(name))
		for _, child := range children {
			err = errors.Join(err, x.remove(path.Join(name, child.Name())))
		}
		if err != nil {
			return err
		}
		delete(x.directories, name)
	}
	return os.RemoveAll(x.getPath(name))
}

func (x *extractor) isDirectory(name string) bool {
	_, isDirectory := x.directories[name]
	return isDirectory
}

// hasEntry follows no link.
func (x *extractor) hasEntry(name string) bool {
	if !x.isDirectory(path.Dir(name)) {
		return false
	}
	_, err := os.Lstat(x.getPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (x *extractor) getPath(name string) string { return filepath.Join(x.rootDirectory, name) }

// getModificationTime dates the package later than every earlier deploy's, because servers of static files derive
// their validators from that time. An image keeps its times, with which Python validates its bytecode.
func (x *extractor) getModificationTime(name string, header *tar.Header) time.Time {
	switch {
	case x.section == SectionPackage, x.section == sectionFormat1 && strings.HasPrefix("/"+name+"/", TaskRoot+"/"):
		return x.startedAt
	case x.section == sectionFormat1:
		return modificationTime
	}
	return header.ModTime
}

func (x *extractor) setModificationTime(name string, modifiedAt time.Time) error {
	timestamp := unix.NsecToTimeval(modifiedAt.UnixNano())
	if err := unix.Lutimes(x.getPath(name), []unix.Timeval{timestamp, timestamp}); err != nil {
		return &fs.PathError{Op: "lutimes", Path: x.getPath(name), Err: err}
	}
	return nil
}
