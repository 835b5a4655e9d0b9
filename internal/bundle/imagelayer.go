//go:build linux

package bundle

import (
	"archive/tar"
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// This file has the entries that only a layer of an image may contain, as the OCI image specification defines them.

const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"
)

// applyWhiteout hides entries of the lower layers, wherever it is in its own.
func (x *extractor) applyWhiteout(name string) error {
	directory, base := path.Dir(name), path.Base(name)
	if base == opaqueWhiteout {
		return x.removeLowerChildren(directory)
	}
	hidden := strings.TrimPrefix(base, whiteoutPrefix)
	if hidden == "" || hidden == "." || hidden == ".." {
		return newInvalidError("whiteout %q names no entry of its directory", name)
	}
	return x.removeLowerEntry(path.Join(directory, hidden))
}

// isBelowReplacedDirectory reports whether the current layer has made a parent of name a file or a link. What the lower layers had
// there is gone already, and a whiteout must not reach the link's target.
func (x *extractor) isBelowReplacedDirectory(name string) bool {
	if name = path.Clean(strings.TrimLeft(name, "/")); checkRootName(name) != nil {
		return false // resolveEntryName refuses it
	}
	directory := "."
	for component := range strings.SplitSeq(path.Dir(name), "/") {
		next := path.Join(directory, component)
		if x.layerNames[next] && !x.isDirectory(next) && !x.restatedLinks[next] {
			return true
		}
		var err error
		if directory, err = x.makeDirectory(next); err != nil {
			return false // as above
		}
	}
	return false
}

// isRestatedLink reports whether header changes nothing about the link at name, below which whiteouts therefore still hide entries.
func (x *extractor) isRestatedLink(name string, header *tar.Header) bool {
	target, err := os.Readlink(x.getPath(name))
	return err == nil && header.Typeflag == tar.TypeSymlink && target == header.Linkname
}

func (x *extractor) removeLowerEntry(name string) error {
	switch {
	case !x.layerNames[name]:
		return x.remove(name)
	case x.isDirectory(name):
		return x.removeLowerChildren(name)
	}
	return nil
}

func (x *extractor) removeLowerChildren(directory string) error {
	children, err := os.ReadDir(x.getPath(directory))
	for _, child := range children {
		err = errors.Join(err, x.removeLowerEntry(path.Join(directory, child.Name())))
	}
	return err
}

// createHardLink charges the file's size again, because a snapshot has separate files.
func (x *extractor) createHardLink(name, linkName string) error {
	target := path.Clean(strings.TrimLeft(linkName, "/"))
	if checkRootName(target) != nil {
		return newInvalidError("entry %q is a hard link to %.200q, which leaves the root file system", name, linkName)
	}
	directory, err := x.makeDirectory(path.Dir(target))
	if err != nil {
		return err
	}
	targetPath := x.getPath(path.Join(directory, path.Base(target)))
	info, err := os.Lstat(targetPath)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.IsDir() {
		return newInvalidError("entry %q is a hard link to %q, which is not a file of the image", name, linkName)
	} else if err != nil {
		return err
	}
	if err := os.Link(targetPath, x.getPath(name)); errors.Is(err, unix.EMLINK) {
		return newInvalidError("file %q of the image has too many hard links", linkName)
	} else if err != nil {
		return err
	}
	x.quota.entryCount-- // resolveEntryName has counted it
	return x.quota.charge(name, uint64(info.Size()))
}
