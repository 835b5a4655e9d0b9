package bundle

import (
	"archive/tar"
	"bytes"
	"context"
	"debug/elf"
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

var rootDirectories = []string{"proc", "dev", "sys", "tmp", "opt", TaskRoot, runtimeDirectory, libraryDirectory, toolDirectory}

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
	"etc/nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
	// No server listens there, so resolvers that ignore nsswitch.conf fail at once.
	"etc/resolv.conf": "nameserver 127.0.0.1\noptions timeout:1 attempts:1\n",
}

// rootBuilder assembles a root from the package and this machine's files.
type rootBuilder struct {
	root      tree
	libraries *libraryResolver
}

func buildRoot(ctx context.Context, files tree, options Options) (tree, error) {
	elfNames, err := repairExecutables(ctx, files)
	if err != nil {
		return nil, err
	}
	if err := pinBytecode(files); err != nil {
		return nil, err
	}
	b := &rootBuilder{root: tree{}}
	b.libraries = newLibraryResolver(b.root)
	if err := b.addBaseSystem(); err != nil {
		return nil, err
	}

	switch options.Runtime {
	case RuntimePython:
		err = b.addPython(ctx, options.Interpreter)
	case RuntimeNode:
		err = b.addNode(ctx, options.Interpreter)
	default:
		err = b.addBootstrapNeeds(ctx, files, options.Interpreter)
	}
	if err != nil {
		return nil, err
	}
	if err := b.libraries.addPackageNeeds(files, elfNames); err != nil {
		return nil, err
	}
	return b.root, b.root.addTree(TaskRoot, files)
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
		_, err := b.addTool(tool)
		errs = append(errs, err)
	}
	isRedundantZone := func(name string) bool { return name == "posix" || name == "right" || name == "localtime" }
	return errors.Join(append(errs,
		b.libraries.addRuntimeLoadedLibraries(),
		b.addFirstFile(certificateFile, machineCertificateFiles...),
		b.addFirstFile("etc/localtime", zoneDirectory+"/UTC"),
		b.addFirstFile("etc/services", "/etc/services"),
		b.addFirstFile("etc/protocols", "/etc/protocols"),
		b.addMachineDirectory(zoneDirectory, isRedundantZone),
		b.addMachineDirectory("/usr/lib/locale/C.utf8", nil),
	)...)
}

// addTool reports whether this machine has the tool as a Linux executable.
func (b *rootBuilder) addTool(tool string) (bool, error) {
	for _, directory := range machineToolDirectories {
		err := b.libraries.addMachineProgram(path.Join(toolDirectory, tool), filepath.Join(directory, tool))
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errForeignProgram) {
			return err == nil, err
		}
	}
	return false, nil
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

// addBootstrapNeeds checks that a provided runtime's bootstrap can be executed,
// and adds the interpreter of a script.
func (b *rootBuilder) addBootstrapNeeds(ctx context.Context, files tree, interpreter string) error {
	const fix = "it must be a Linux x86-64 executable (for Go: GOOS=linux GOARCH=amd64) or a script that starts with #!"
	name, _ := files.resolve(bootstrapName)
	content, err := files[name].readPrefix(maxScriptBytes)
	switch {
	case err != nil:
		return fmt.Errorf("read %s: %w", bootstrapName, err)
	case bytes.HasPrefix(content, shebang):
		return b.addScriptNeeds(ctx, content, interpreter)
	case !isELF(content):
		return newInvalidError("%s is %s; %s", bootstrapName, describeForeignFormat(content), fix)
	}
	if machine := getELFMachine(content); machine != elf.EM_X86_64 {
		return newInvalidError("%s is built for %v; %s", bootstrapName, machine, fix)
	}
	return nil
}

func (b *rootBuilder) addScriptNeeds(ctx context.Context, script []byte, interpreter string) error {
	interpreterPath, program := parseShebang(script)
	if program != "" && (!path.IsAbs(interpreterPath) || strings.HasPrefix(interpreterPath, TaskRoot+"/")) {
		return nil // the package brings its own interpreter
	}
	if bytes.Contains(script, []byte("curl")) {
		if _, err := b.addTool("curl"); err != nil {
			return err
		}
	}

	var installedPath string
	var err error
	switch {
	case strings.HasPrefix(program, "python"):
		installedPath, err = pythonExecutable, b.addPython(ctx, interpreter)
	case program == "node":
		installedPath, err = nodeExecutable, b.addNode(ctx, interpreter)
	case b.root[path.Join(toolDirectory, program)[1:]].kind == tar.TypeReg:
		installedPath = path.Join(toolDirectory, program)
	default:
		return newInvalidError("%s is a script for %q, which a sandbox does not have; use sh, bash, python3 or node, or put the interpreter in the package and name it under %s", bootstrapName, program, TaskRoot)
	}
	if err != nil {
		return err
	}
	return errors.Join(b.root.addAlias(path.Join(toolDirectory, program), installedPath), b.root.addAlias(interpreterPath, installedPath))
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
