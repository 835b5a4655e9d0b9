package bundle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// basicTools are what subprocesses and shell bootstraps commonly execute.
var basicTools = strings.Fields(`sh bash env cat ls echo printf sleep true false mkdir mktemp rm cp mv ln chmod touch
	grep sed head tail tr cut sort wc date uname id dirname basename`)

var (
	machineToolDirectories = []string{"/usr/bin", "/bin"}
	// machineCertificateFiles are the CA bundles of the common distributions.
	machineCertificateFiles = []string{certificateFile, "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/ca-bundle.pem", "/etc/ssl/cert.pem"}
)

var rootDirectories = []string{"proc", "dev", "sys", "tmp", layerDirectory, TaskRoot, runtimeDirectory, libraryDirectory, toolDirectory}

// rootLinks make libraryDirectory and certificateFile the defaults of every
// distribution's dynamic linker and OpenSSL.
var rootLinks = map[string]string{
	"bin":                             "usr/bin",
	"lib":                             "usr/lib",
	"lib64":                           "usr/lib",
	"usr/lib64":                       "lib",
	"var/tmp":                         "../tmp",
	"etc/ssl/cert.pem":                certificateFile,
	"etc/pki/tls/certs/ca-bundle.crt": certificateFile,
}

var rootFiles = map[string]string{
	"etc/passwd":        "root:x:0:0::/tmp:/bin/sh\nsandbox:x:1000:1000::/tmp:/bin/sh\nnobody:x:65534:65534::/tmp:/bin/sh\n",
	"etc/group":         "root:x:0:\nsandbox:x:1000:\nnogroup:x:65534:\n",
	"etc/hosts":         "127.0.0.1 localhost\n",
	"etc/nsswitch.conf": "passwd: files\ngroup: files\nhosts: files dns\n",
	// The host answers there from the function's allowlist, and logs the names that are not in it.
	"etc/resolv.conf": "nameserver 127.0.0.1\noptions timeout:1 attempts:1\n",
}

// rootBuilder assembles a root from the package and this machine's files.
type rootBuilder struct {
	root      tree
	libraries *libraryResolver
	// versionedName is as in Runtime.
	versionedName string
}

func newRootBuilder(root tree) *rootBuilder {
	return &rootBuilder{root: root, libraries: newLibraryResolver(root)}
}

// buildRoot returns the two parts of the package's root.
func buildRoot(ctx context.Context, p *Package, options Options) (base *layer, overlay tree, err error) {
	key := layerKey{options.Runtime, options.Interpreter}
	if options.Runtime == RuntimeProvided {
		key.runtime, _ = p.bootstrap.getRuntime()
	}
	if base, err = cmp.Or(options.Cache, &Cache{}).getLayer(ctx, key); err != nil {
		return nil, nil, err
	}
	overlay, err = base.buildOverlay(func(b *rootBuilder) error {
		return errors.Join(b.addScriptNeeds(p.bootstrap), b.libraries.addPackageNeeds(p.files, p.elfNames), b.root.addTree(".", p.files))
	})
	return base, overlay, err
}

func (b *rootBuilder) addBaseSystem() error {
	var errs []error
	for _, name := range rootDirectories {
		errs = append(errs, b.root.add(name, directoryEntry))
	}
	for name, target := range rootLinks {
		errs = append(errs, b.root.add(name, newLinkEntry(target)))
	}
	for name, content := range rootFiles {
		errs = append(errs, b.root.add(name, newContentEntry([]byte(content))))
	}
	for _, tool := range basicTools {
		errs = append(errs, b.addTool(tool))
	}
	isRedundantZone := func(name string) bool { return name == "posix" || name == "right" || name == "localtime" }
	return errors.Join(append(errs,
		b.addFirstFile(certificateFile, machineCertificateFiles...),
		b.addFirstFile("etc/localtime", zoneDirectory+"/UTC"),
		b.addFirstFile("etc/services", "/etc/services"),
		b.addFirstFile("etc/protocols", "/etc/protocols"),
		b.addMachineDirectory(zoneDirectory, isRedundantZone),
		b.addLocales(),
	)...)
}

// addTool does nothing unless this machine has the tool as a Linux executable.
func (b *rootBuilder) addTool(tool string) error {
	for _, directory := range machineToolDirectories {
		err := b.libraries.addMachineProgram(path.Join(toolDirectory, tool), filepath.Join(directory, tool))
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errForeignProgram) {
			return err
		}
	}
	return nil
}

// addFirstFile adds the first of the machine's files that exists, if any.
func (b *rootBuilder) addFirstFile(name string, filePaths ...string) error {
	for _, filePath := range filePaths {
		if info, err := os.Stat(filePath); err == nil {
			return b.root.add(name, newFileEntry(filePath, info))
		}
	}
	return nil
}

// addMachineDirectory copies a directory, if it exists, to the same path.
func (b *rootBuilder) addMachineDirectory(directory string, isExcluded func(name string) bool) error {
	files, err := listMachineFiles(directory, isExcluded)
	if err != nil {
		return err
	}
	return b.root.addTree(directory, files)
}

// listMachineFiles lists the regular files under directory, which need not
// exist. A link stays a link if its target is listed; a link to a file
// elsewhere on the machine becomes that file.
func listMachineFiles(directory string, isExcluded func(name string) bool) (tree, error) {
	files := tree{}
	err := fs.WalkDir(os.DirFS(directory), ".", func(name string, item fs.DirEntry, err error) error {
		if err != nil || item.IsDir() && name == "." {
			return err
		}
		if isExcluded != nil && isExcluded(name) {
			return skipEntry(item)
		}
		filePath := filepath.Join(directory, name)
		info, err := os.Stat(filePath)
		if err != nil || !info.Mode().IsRegular() {
			return nil // a directory, or a link to one or to nothing
		}
		if item.Type() == fs.ModeSymlink {
			if target, _ := os.Readlink(filePath); !path.IsAbs(target) && filepath.IsLocal(path.Join(path.Dir(name), target)) {
				return files.add(name, newLinkEntry(target))
			}
		}
		return files.add(name, newFileEntry(filePath, info))
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list %s: %w", directory, err)
	}
	return files, nil
}

// addAlias links name to target, unless name exists. name is absolute and may
// lead through rootLinks.
func (t tree) addAlias(name, target string) error {
	directory, _ := t.resolve(path.Dir(path.Clean(name))[1:])
	name = path.Join(directory, path.Base(name))
	if _, exists := t[name]; exists {
		return nil
	}
	return t.add(name, newLinkEntry(target))
}
