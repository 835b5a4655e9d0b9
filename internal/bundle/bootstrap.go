//go:build linux

package bundle

import (
	"archive/tar"
	"errors"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

// This file gives every root the bootstrap of the host's own release. A bootstrap and a host decide
// together what a copy renews, and the bundle of an update holds the bootstrap of the first deploy.

const (
	pythonLayerDirectory = layerDirectory + "/python"
	nodeLayerDirectory   = layerDirectory + "/nodejs/node_modules"
)

// pythonLibraryName matches the standard libraries and virtual environments of the supported versions.
var pythonLibraryName = regexp.MustCompile(`(^|/)lib(64)?/python3\.(9|[1-9]\d)t?$`)

// installBootstrap replaces the files of each bootstrap that the root has, and adds those that it lacks. An
// image gets those of all languages, because its entry point may run any interpreter.
func (x *extractor) installBootstrap(runtime string) error {
	image, err := readImageConfig(x.rootDirectory)
	directory := runtimeDirectory
	if image != nil {
		directory, err = imageBootstrapDirectory, x.completeImage(image, runtime)
	}
	if err != nil {
		return err
	}
	hasLayers := image == nil || runtime != RuntimeProvided // The /opt of any other image is its own.
	b := &rootBuilder{root: tree{}}
	var errs []error
	if image != nil || x.hasEntry(directory[1:]+"/bootstrap.js") {
		errs = append(errs, b.addNodeBootstrap(directory))
		// Unlike NODE_PATH, an ancestor of TaskRoot also serves ES modules.
		if hasLayers && x.isDirectory(nodeLayerDirectory[1:]) && !x.hasEntry("node_modules") {
			errs = append(errs, b.root.addAlias("/node_modules", nodeLayerDirectory))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(x.directories)) {
		if x.isPythonLibrary(name, image != nil) {
			errs = append(errs, b.addPythonBootstrap(directory, name, hasLayers && x.isDirectory(pythonLayerDirectory[1:])))
		}
	}
	if runtime == RuntimeJava {
		errs = append(errs, b.root.add(path.Join(directory, javaBootstrapName), newContentEntry(javaBootstrap)))
	}
	return errors.Join(append(errs, x.addFiles(b.root))...)
}

func (x *extractor) isPythonLibrary(name string, isImage bool) bool {
	switch {
	case !strings.HasPrefix(path.Base(name), "python3.") || !pythonLibraryName.MatchString(name):
		return false
	case isImage:
		return x.hasEntry(name+"/os.py") || x.hasEntry(path.Join(name, "../../pyvenv.cfg"))
	}
	return strings.HasPrefix("/"+name, languageDirectory+"/")
}

// addFiles keeps the directories that exist, and the links to them.
func (x *extractor) addFiles(files tree) error {
	x.section, x.quota = SectionRoot, *newPackageQuota()
	for name, file := range files.listSorted {
		var err error
		if file.kind == tar.TypeDir {
			_, err = x.makeDirectory(name)
		} else {
			err = file.addTo(x, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
