package bundle

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// readPackage lists a directory or zip file. The entries can be opened until ctx ends.
func readPackage(ctx context.Context, packagePath string, quota *quota) (files tree, err error) {
	info, err := os.Stat(packagePath)
	if err == nil && info.IsDir() {
		files, err = readDirectory(ctx, packagePath, quota)
	} else if err == nil {
		files, err = readZip(ctx, packagePath, quota)
	}
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		return nil, newInvalidError("cannot read the package: %v", pathErr)
	}
	return files, err
}

// isMetadata reports a name that version control or a file manager adds.
func isMetadata(base string) bool {
	return base == ".git" || base == "__MACOSX" || base == ".DS_Store" || base == "Thumbs.db" || strings.HasPrefix(base, "._")
}

// isLocal is filepath.IsLocal with Linux's rules on every platform.
func isLocal(name string) bool {
	return name != "" && !path.IsAbs(name) && !strings.HasPrefix(path.Clean(name)+"/", "../")
}

func checkName(name string) error {
	isComponentTooLong := func(component string) bool { return len(component) > maxNameBytes }
	switch {
	case !isLocal(name) || strings.ContainsRune(name, 0):
		return newInvalidError("entry %q does not name a path inside the package", name)
	case len(name) > maxPathBytes || slices.ContainsFunc(strings.Split(name, "/"), isComponentTooLong):
		return newInvalidError("entry %.200q is too long: a path may have %d bytes and each of its names %d", name, maxPathBytes, maxNameBytes)
	}
	return nil
}

func readDirectory(ctx context.Context, givenPath string, quota *quota) (tree, error) {
	absolutePath, err := filepath.Abs(givenPath)
	if err != nil {
		return nil, fmt.Errorf("resolve %s: %w", givenPath, err)
	}
	directory, err := filepath.EvalSymlinks(absolutePath)
	if err != nil {
		return nil, err
	}

	files := tree{}
	err = filepath.WalkDir(directory, func(filePath string, item fs.DirEntry, err error) error {
		if err != nil || filePath == directory {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if isMetadata(item.Name()) {
			return skipEntry(item)
		}
		name, _ := filepath.Rel(directory, filePath) // filePath is under directory
		name = filepath.ToSlash(name)
		file, err := describeFile(filePath, item)
		if err != nil || file.kind == 0 {
			return err
		}
		file.target = filepath.ToSlash(makeTargetRelative(name, file.target, directory, absolutePath))
		if err := errors.Join(checkName(name), quota.charge(name, uint64(file.size))); err != nil {
			return err
		}
		return files.add(name, file)
	})
	return files, err
}

func skipEntry(item fs.DirEntry) error {
	if item.IsDir() {
		return fs.SkipDir
	}
	return nil
}

// describeFile returns the zero entry for a socket, FIFO or device, which has
// no content to deploy.
func describeFile(filePath string, item fs.DirEntry) (entry, error) {
	switch item.Type() {
	case fs.ModeDir:
		return directoryEntry, nil
	case fs.ModeSymlink:
		target, err := os.Readlink(filePath)
		return newLinkEntry(target), err
	case 0:
		info, err := item.Info()
		if err != nil {
			return entry{}, err
		}
		return newFileEntry(filePath, info), nil
	default:
		return entry{}, nil
	}
}

// makeTargetRelative rewrites an absolute target that is inside the package,
// whose own absolute path has the given spellings.
func makeTargetRelative(name, target string, packagePaths ...string) string {
	if !filepath.IsAbs(target) {
		return target
	}
	for _, packagePath := range packagePaths {
		if inner, err := filepath.Rel(packagePath, target); err == nil && filepath.IsLocal(inner) {
			relative, _ := filepath.Rel(path.Dir(name), inner) // both are local
			return relative
		}
	}
	return target
}

// checkLinks refuses a link that leaves the package, except into the sandbox's
// /tmp. It drops a virtual environment's links to the machine's interpreter.
func checkLinks(files tree) error {
	var interpreterLinks []string
	for name, link := range files.listSorted {
		if link.kind != tar.TypeSymlink || strings.HasPrefix(path.Clean(link.target)+"/", "/tmp/") {
			continue
		}
		if _, isInside := files.resolve(name); isInside {
			continue
		}
		if path.Base(path.Dir(name)) != "bin" || !files.hasFile(path.Join(name, "../../pyvenv.cfg")) {
			return newInvalidError("entry %q is a symbolic link to %q, which is outside the package or forms a loop; replace the link with a copy of its target", name, link.target)
		}
		interpreterLinks = append(interpreterLinks, name)
	}
	for _, name := range interpreterLinks {
		delete(files, name)
	}
	return nil
}
