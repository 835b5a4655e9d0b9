package bundle

import (
	"archive/tar"
	"bytes"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"
)

// maxLinkDepth is Linux's limit on the symbolic links in one lookup.
const maxLinkDepth = 40

// entry is a file whose content has not been read yet, a directory or a link.
type entry struct {
	kind         byte // tar.TypeReg, tar.TypeDir or tar.TypeSymlink
	isExecutable bool
	size         int64
	modifiedAt   time.Time // on the deploying machine; not stored
	open         func() (io.ReadCloser, error)
	target       string
}

var directoryEntry = entry{kind: tar.TypeDir}

func newLinkEntry(target string) entry { return entry{kind: tar.TypeSymlink, target: target} }

func newContentEntry(content []byte) entry {
	return entry{kind: tar.TypeReg, size: int64(len(content)), open: func() (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(content)), nil
	}}
}

func newFileEntry(filePath string, info fs.FileInfo) entry {
	return entry{
		kind:         tar.TypeReg,
		isExecutable: info.Mode()&0o111 != 0,
		size:         info.Size(),
		modifiedAt:   info.ModTime(),
		open:         func() (io.ReadCloser, error) { return os.Open(filePath) },
	}
}

// readPrefix returns the first byteCount bytes, or all of a shorter file.
func (e entry) readPrefix(byteCount int64) ([]byte, error) {
	file, err := e.open()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	prefix := make([]byte, min(byteCount, e.size))
	_, err = io.ReadFull(file, prefix)
	return prefix, err
}

// withPrefix returns the entry with its first bytes replaced, cut to size.
func (e entry) withPrefix(prefix []byte, size int64) entry {
	openOriginal := e.open
	e.size = size
	e.open = func() (io.ReadCloser, error) {
		file, err := openOriginal()
		if err != nil {
			return nil, err
		}
		if _, err := io.CopyN(io.Discard, file, int64(len(prefix))); err != nil {
			file.Close()
			return nil, err
		}
		return struct {
			io.Reader
			io.Closer
		}{io.LimitReader(io.MultiReader(bytes.NewReader(prefix), file), size), file}, nil
	}
	return e
}

// tree maps clean, slash-separated, relative names to entries. The parent of
// every entry is a directory entry.
type tree map[string]entry

// add replaces any file or link of that name and creates missing parents. name
// may be absolute.
func (t tree) add(name string, added entry) error {
	name = strings.TrimPrefix(name, "/")
	if existing, ok := t[name]; ok && (existing.kind == tar.TypeDir) != (added.kind == tar.TypeDir) {
		return newInvalidError("entry %q is both a directory and a file or link", name)
	}
	for parent := path.Dir(name); parent != "."; parent = path.Dir(parent) {
		if existing, ok := t[parent]; ok {
			if existing.kind != tar.TypeDir {
				return newInvalidError("entry %q is inside %q, which is not a directory", name, parent)
			}
			break
		}
		t[parent] = directoryEntry
	}
	t[name] = added
	return nil
}

func (t tree) addTree(directory string, files tree) error {
	for name, file := range files {
		if err := t.add(path.Join(directory, name), file); err != nil {
			return err
		}
	}
	return nil
}

func (t tree) getSubtree(directory string) tree {
	subtree := tree{}
	for name, file := range t {
		if relative, ok := strings.CutPrefix(name, directory+"/"); ok {
			subtree[relative] = file
		}
	}
	return subtree
}

// listSorted yields the entries by name, and so parents first.
func (t tree) listSorted(yield func(string, entry) bool) {
	for _, name := range slices.Sorted(maps.Keys(t)) {
		if !yield(name, t[name]) {
			return
		}
	}
}

// resolve follows the links in name, as the kernel will in a sandbox whose
// TaskRoot is t. The result need not exist. isInside is false if it is outside
// t or the links form a loop.
func (t tree) resolve(name string) (resolved string, isInside bool) { return t.resolveBelow("", name) }

// resolveBelow is resolve in the subtree whose names begin with prefix, which is empty or ends in a slash.
func (t tree) resolveBelow(prefix, name string) (resolved string, isInside bool) {
	resolved = "."
	pending := strings.Split(name, "/")
	for linkCount := 0; len(pending) > 0; {
		next := path.Join(resolved, pending[0])
		pending = pending[1:]
		if next == ".." {
			return "", false
		}
		link := t[prefix+next]
		if link.kind != tar.TypeSymlink {
			resolved = next
			continue
		}
		if linkCount++; linkCount > maxLinkDepth {
			return "", false
		}
		target := link.target
		if path.IsAbs(target) {
			if target, isInside = strings.CutPrefix(target+"/", TaskRoot+"/"); !isInside {
				return "", false
			}
			resolved = "."
		}
		pending = append(strings.Split(target, "/"), pending...)
	}
	return resolved, true
}

func (t tree) hasFile(name string) bool { return t.getKindBelow("", name) == tar.TypeReg }

// getKindBelow returns the kind of the entry that resolveBelow finds, or zero.
func (t tree) getKindBelow(prefix, name string) byte {
	if resolved, isInside := t.resolveBelow(prefix, name); isInside {
		return t[prefix+resolved].kind
	}
	return 0
}
