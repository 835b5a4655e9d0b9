//go:build linux

package bundle

import (
	"archive/tar"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
)

// This file gives every extracted root the bootstrap of the host's own release. A bootstrap and a host
// decide together what a copy renews, and the bundle of an update holds the bootstrap of the first deploy.

var pythonLibraryName = regexp.MustCompile(`^` + languageDirectory[1:] + `/[^/]+/python[^/]+$`)

// installBootstrap replaces the files of each bootstrap that the bundle has, and adds those that it lacks.
func (x *extractor) installBootstrap() error {
	b := &rootBuilder{root: tree{}}
	var errs []error
	if x.hasEntry(runtimeDirectory[1:] + "/bootstrap.js") {
		errs = append(errs, b.addNodeBootstrap())
	}
	if x.hasEntry(runtimeDirectory[1:] + "/bootstrap.py") {
		for name := range x.directories {
			if pythonLibraryName.MatchString(name) {
				errs = append(errs, b.addPythonBootstrap(name))
			}
		}
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	for name, file := range b.root.listSorted {
		if err := x.replaceEntry(name, file); err != nil {
			return err
		}
	}
	return nil
}

// hasEntry follows no link.
func (x *extractor) hasEntry(name string) bool {
	if !x.directories[path.Dir(name)] {
		return false
	}
	_, err := os.Lstat(filepath.Join(x.rootDirectory, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// replaceEntry leaves a directory as it is.
func (x *extractor) replaceEntry(name string, file entry) error {
	if x.directories[name] {
		return nil
	}
	if x.hasEntry(name) {
		if err := os.Remove(filepath.Join(x.rootDirectory, name)); err != nil {
			return err
		}
	}
	header := &tar.Header{Typeflag: file.kind, Name: name, Linkname: file.target, Size: file.size}
	if file.kind != tar.TypeReg {
		return x.extractEntry(header, nil)
	}
	content, err := file.open()
	if err != nil {
		return err
	}
	defer content.Close()
	return x.extractEntry(header, content)
}
